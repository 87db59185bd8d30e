# N1198: a job bore a disk with syncs of 7 s because its other disk was faster

**How it showed.** An independent tester of [N1080](n1080-a-job-hops-between-disks-that-tire.md) let a job of two hosts move off slow disks, and then gave its new ones syncs of 1.5 and 7 s. It waited up to 42 s for a step, beside six healthy idle hosts.
That fix had caused it, before it was released.

**Cause.** The limit of 2 s was applied to the lower median of the job's disks, which for two hosts is the faster one.

**Fix.** It applies to every disk of the job.

**Test.** `a_job_bears_no_disk_that_would_stall_it`. Without the fix, its case with syncs of 1.5 and 4 s fails.

**Cost.** None.
