# N1061: a pool replaced a good index with one that nothing could read

**How it showed.** An independent tester found it in the fix of [N949](n949-a-restore-in-a-smaller-pool.md), before its release. A job of one host and one copy was restored in a larger pool and submitted again with more hosts. Until that pool's next attempt to archive it, no restore gave anything.

**Cause.** The index took the archived `save.copies = 1` together with the new `hosts`, which is an invalid job.

**Fix.** Where the index keeps the archived `save.copies`, it keeps the archived `hosts` too. No index is written whose job is invalid.

**Test.** `a_restored_job_of_one_copy_that_is_given_more_hosts_keeps_a_readable_index`.

**Cost.** The archive has such a job's new `hosts` only once the job has saved another step.
