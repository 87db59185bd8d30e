# A job that made progress was shown as stalled

**How it showed.** A job that lost three hosts within one long step was `stalled` until it saved that step, although each generation carried the last one's work over.

**Cause.** The rule of three failed generations was older than lots.

**Fix.** A lost host no longer triggers that rule once the job's steps have a usual time. The step's deadline runs across generations, so a job that never gets through is still stalled, at three times that.
A job with no timed step has no deadline, and keeps the old rule. Comparing each generation's remaining work was considered, but its unit changes with the groups.

**Test.** `three_losses_within_one_step_do_not_show_a_job_as_stalled`.
