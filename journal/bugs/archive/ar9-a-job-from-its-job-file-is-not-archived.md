# AR9: a fork that was restored with `--job-file` could not be archived again

**How it showed.** An independent tester of the archive, a model, was told that the archive held a different job.

**Cause.** A lineage with no intact index was accepted only if it was the job's own.

**Fix.** If it is the only lineage, its newest manifest decides.

**Test.** `a_fork_that_is_restored_from_its_job_file_is_archived_again`. It fails on the program before the fix.

**Cost.** None.
