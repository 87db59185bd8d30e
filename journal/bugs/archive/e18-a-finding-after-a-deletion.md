# E18: a job that was deleted before a finding came back without its mark

**How it showed.** An independent tester of suspected bugs, a model, deleted a job, had one of its hosts quarantined, and restored it in another pool. It passed `verify`.

**Cause.** Marks reached the archive only in indices, and no pool writes one for a deleted job.

**Fix.** Each pool writes its findings to the archive, and whoever reads an index applies them. A job that begins from an export still has no mark, as the manual says.

**Test.** `a_job_that_was_deleted_before_a_finding_is_marked_wherever_it_is_restored`.

**Cost.** One listing for each pool in a restore or in the prune of a job, and three in each update of a pool that has a finding.
