# TC3: a prune removed the only index that a later finding could mark

**How it showed.** An independent tester, a model, had a second pool restore a finished job and delete it. After a prune, the first pool quarantined a host that had computed every step, and restored the job with no mark (3 of 3).

**Cause.** A finding applies only to an index of its own pool. The second pool's index had the same step and history, so the first gave nothing more.

**Fix.** Before a prune removes the last index of a pool, it keeps that index's contributors in a small object, to which that pool's later findings apply. The same mistake hid a finding that came after the job had returned, since its contributors then passed for another pool's. A restored job now remembers which pool computed its last steps, and that pool takes them for its own again.

**Test.** `the_findings_and_accusations_of_a_pool_mark_a_job_after_its_last_index_is_pruned` and `a_pools_findings_count_again_for_a_job_that_returns_untrained`.

**Cost.** One object for each pool that has trained the job. A prune must be able to write it, and it has no second copy.

**What failed.** The first fix kept the whole index, with its steps. A prune then no longer removed the step of a pool that another had overtaken, and two fault tests of killed and stopped prunes lost their scene, so it was undone. Its test, `a_finding_after_a_prune_marks_a_job_that_another_pool_has_archived_again`, never showed the bug.
