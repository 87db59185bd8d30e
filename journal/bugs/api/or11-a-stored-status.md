# OR11. A repeated fork showed an older step and state

**Found by** an independent tester of orders, a model.

**How it showed.** A fork had been cancelled at step 41. Its request, sent again with its ticket, showed it as running at step 20.

**Cause.** A long task kept its answer, also for submissions and restores.

**Fix.** Each answer reads the job's status again.

**Test.** `a_task_that_is_asked_for_again_shows_its_job_as_it_is_now`.

**Cost.** None.
