# N1060: a job that was restored in a pool of one host was lost at the next restart

**How it showed.** An independent tester found it in the fix of [N949](n949-a-restore-in-a-smaller-pool.md), before its release. The restore was confirmed, but the job took no step, could not be archived, and had lost its record after a restart.

**Cause.** The restore lowered `save.copies` to 1 and left `hosts`. One copy is valid only with `hosts = 1`, and a job is validated whenever it is decoded, so neither the hosts nor the store could read it.

**Fix.** A restored job that gets one copy also gets `hosts = 1`. A restore validates the job that it has fitted to the pool before it copies any file.

**Test.** `a_job_that_is_restored_in_a_pool_of_one_host_outlives_a_restart_and_trains`.

**Cost.** Such a job keeps one host and one copy when the pool grows, until it is submitted again.
