# N580: one flipped bit on one etcd member gave a job other weights

**How it showed.** An independent tester of the core found it. One bit changed `lr = 0.003` into `0.007` in a paused job's record, in the file of one of three members. The servers restarted, and the job was resumed.
It finished with another digest, and `verify` called it sound.

**Cause.** etcd checks its log, but not the values in its database, and compares members only when one starts beside a running majority. Our values had no checksum there, though those of the embedded store have.
Nor did anything compare a job's fingerprint with that of the step from which it resumed.

**Fix.** Each JSON value in etcd ends in [a checksum](../../../crates/metastore/src/etcd/checksum.rs) of its key and content. It is written as white space, so `etcdctl` and earlier versions still read it.
A member that gives a damaged value is passed over, and the log names it. Each member evaluates a swap on its own copy, so a damaged member's refusal counts as no answer. If every member's copy is damaged, the record is lost, and is rebuilt from the hosts.
A job also refuses to go on from a step with another fingerprint. That guards the result of a job whose record an earlier version wrote, and which has no checksum until its next change.

**Tests.** `a_value_that_is_damaged_on_one_member_is_read_from_another_and_its_swap_is_not_denied` and the two after it, and `a_job_does_not_go_on_under_another_job_file_than_its_steps_had`.

**Cost.** 40 bytes for each value, and one more read after a swap that fails. A damaged member stays so until its disk is replaced.

**Attacked.** A second tester found that the fix had caused a bug. A long job file has a key of its own that names its hash, and a server of `27ee6b4` hashed the checksum too, and set the job's record aside. Those values now get none.
A third tester showed that a flipped bit in such a file then cost the record again. They are now checked by the hash in their key, so another member is asked.
