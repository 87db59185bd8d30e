# TC3: a prune removed the only index that a later finding could mark (open)

**How it showed.** An independent tester, a model, had a second pool restore a finished job and delete it. After a prune, the first pool quarantined a host that had computed every step, and restored the job with no mark (3 of 3).

**Cause.** A finding applies only to an index of its own pool. The second pool's index had the same step and history, so the first gave nothing more.

**Fix.** An index stays if it names a contributor of its pool that no staying index names, or names one earlier. The same mistake hid a finding that came after the job had returned, since its contributors then passed for another pool's. A restored job now remembers which pool computed its last steps, and that pool takes them for its own again.

**Test.** `a_finding_after_a_prune_marks_a_job_that_another_pool_has_archived_again` and `a_pools_findings_count_again_for_a_job_that_returns_untrained`.

**Cost.** The archive keeps one more index, with its steps, for each pool that has trained the job.

**The prune's part was undone,** and waits as [a patch](tc3-a-prune-keeps-contributors.patch). With it, a prune no longer removed the step of a pool that another had overtaken, and two fault tests of killed and stopped prunes lost their scene. The first test above passes without the patch too, so it never showed this bug, and no test here does.
A better fix would keep the contributors without the step's files. The part about a job that returns to its pool stays.
