# CT6, CT7, CT8, CT15. A sweep mixed two jobs that had the same values

**Found by** an independent tester of clients, a model.

**How it showed.** After a change of `eval.tokens`, of the weights' configuration or of a link to the data, the same command mixed old and new results, and cancelled sound jobs. Members with equal names were each admitted again for every job.

**Cause.** The first fix of CL3 compared inputs by their real paths, found members by name, and let a member change its sample.

**Fix.** Members are found by their swept values. A job with a member's values and another result is refused, and so is a change of `eval.tokens` in a member that has steps.

**Test.** `a_sweep_refuses_another_job_or_sample_under_a_members_values`. The number of admissions is only in the tester's case.

**Cost.** An edited job file needs another `sweep.name`.
