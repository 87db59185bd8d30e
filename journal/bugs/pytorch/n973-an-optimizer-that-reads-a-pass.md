# N973: an optimizer read what the forward pass had left

**How it showed.** An independent tester wrote QK-clip, whose passes record the largest attention logit on a parameter or in a global variable. The job's digest depended on the number of threads.

**Cause.** An update saw the value of whichever token chunk its worker had run last. The trial did not reach the threshold.

**Fix.** If the optimizer runs any code of the user's, the trial finds the real numbers that its third step's passes have left in such places. It updates each chunk with them as they are, a million times larger and a million times smaller, and refuses the job if that makes a difference.

**Tests.** `test_what_experts_updates_and_views_would_miss_is_stopped_if_it_matters` in `python/tests/test_what_a_job_gives.py`, in the cases of statistics.

**Cost.** Such a trial takes three more updates. A job whose threshold would never have been reached is refused too. A job that was admitted earlier goes on as it was, and can be submitted again only under its id ([N985](../upgrades/n985-a-job-of-b61307be-is-submitted-again.md)).
