# N814, N815: a restored job did not keep its new pool's rules

**How they showed.** The author found both by reading. A job from a pool of one host went on with one copy of each step in a pool of several (N814). A job whose data lay outside the new pool's `--data-root` read it there (N815).

**Cause.** `restore` ran none of the checks of a submission, and a job may always read the folders that it is bound to.

**Fix.** A restore is still not refused, since its steps may be all that is wanted. The job gets two copies if the pool has the hosts. A folder outside the roots is replaced by the one of the same name under the first root,
and the job's digests tell whether that has the same content. A job whose memory or Python no host offers is paused like any other, and stalls with the reason once it is resumed.

**Tests.** `a_job_that_had_one_copy_is_restored_with_two_where_there_are_the_hosts` and `a_restored_job_reads_nothing_outside_the_data_roots`.

**Cost.** Such a job has no tokenizer in its exports, and does not train, until its data is under a root.
