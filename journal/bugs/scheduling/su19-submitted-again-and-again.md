# SU19. A user who kept submitting a job again kept the pool

**Found by** an independent tester of suspected bugs, a model.

**How it showed.** One user changed `save.every` twice a second. That job began its generation 319 at step 0, and another user's job got no hosts in 80 s.

**Cause.** A job keeps its hosts until it has saved a step on them, or failed three times. A restart on its owner's order counted as neither.

**Fix.** Orders count as failures do.

**Test.** `a_job_that_is_submitted_again_and_again_does_not_keep_the_pool`.

**Cost.** A job that is changed three times before its first step can be preempted sooner.
