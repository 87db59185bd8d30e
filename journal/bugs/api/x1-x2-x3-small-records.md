# X1, X2, X3: long errors and long job files stopped a pool on etcd for good

**How it showed.** One job's error of 1 MB made a record that no leader could replace (X1). Four running jobs with long job files filled etcd's
quota before it first compacted (X2). After about 1,030 such jobs, no leader could list the records (X3).

**Cause.** A job's record held its whole job file and whole causes, and is written again for every step. A swap carries the old value and the new.
The records were listed in one call. Nothing bounded what a user keeps in the store, and nothing cleared etcd's alarm.

**Fix.**
- Every text that a job can choose is cut short before it is stored: causes, the reason of a failure or a quarantine, the self-test's platform,
  the state in the job's log, and the interruptions that a leader passes on.
- A job file of more than 3 KiB is stored once, under its hash. A shorter one stays in the record, so an ordinary record keeps its format.
  A deleted job keeps only its name, its steps, its copies and its code's digest.
- etcd is listed in pages, at one revision. Records are parsed off the thread that renews the lease, and a submission is encoded once, and not in every repair pass.
- A user's jobs may take 128 MiB of the store, and all jobs 768 MiB. What was replaced or deleted counts for three minutes more, until etcd has compacted.
- If the store refuses a job's file or code, that request fails and the term goes on. The store's errors are logged.
- A pool that was already stopped comes back. An old record is read as it is, and shrinks at its next change. A server that finds etcd full
  defragments it and clears the alarm.

**Tests.** `small_records.rs` in the coordinator's cluster tests; `a_list_that_takes_many_pages_is_whole` and
`a_cluster_that_was_full_takes_writes_again_once_it_has_compacted` on real etcd; and the unit tests of `cause.rs` and `quota.rs`.

The test of pages passes without the fix too, since failing would take 256 MiB of records.

**Run on real etcd.** The cases of X1, both ways, and of X2 hold. That of X2 gives a verdict only if 20,000 steps are saved in four minutes, which a busy machine can miss. The tests here count bytes instead, and need no speed:
no record may reach 5,000 bytes, and the job file is in the store once.

The case of X3 held at first, and can no longer set its scene. It keeps its jobs waiting with `min_hosts = 50`, which [T2](../balance/t2-level-hosts.md) has since made an error for so small a step. With 16 it holds:
the 496th job gets 409, and a new leader lists the others. `a_user_keeps_only_so_much_in_the_store_under_any_leader` does the same with the real limit, and with code in place of long job files, which takes fewer jobs.

Pools that `4fcd48e` had stopped were started with the fix, and each then trained a new job: after X1 within 7 s, with etcd's alarm raised
within 20 s, and with 1,100 copies of a long record within 6 s.

**Cost.** The two limits are new, and finished jobs count until they are deleted. A past recovery's cause has at most 400 bytes after a change of leader.
An earlier version cannot read a record whose job file is stored apart, and rebuilds it from the hosts' disks. The leader keeps each job's encoded
submission in memory. A leader that dies between storing a job file and its record, or before removing a replaced one, leaves that file in the store.
