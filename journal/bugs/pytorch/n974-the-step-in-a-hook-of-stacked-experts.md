# N974: `current_step()` was 0 in a hook on stacked experts

**How it showed.** An independent tester froze a stacked tensor in steps 5 to 8 with a hook. It was trained in those steps.

**Cause.** The hook ran outside the block that tells an expert that it has no step, and so got the answer for code outside a job.

**Fix.** The trial refuses a hook on an expert's weight that asks for the step. The documents have always said that an expert cannot.

**Tests.** `test_what_experts_updates_and_views_would_miss_is_stopped_if_it_matters` in `python/tests/test_what_a_job_gives.py`, in the case `hook_with_a_schedule`.

**Cost.** A job that was admitted earlier goes on as it was, and can be submitted again only under its id ([N985](../upgrades/n985-a-job-of-b61307be-is-submitted-again.md)).
