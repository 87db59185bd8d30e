# N970: a router's occasional `max` was taken for its choice

**How it showed.** An independent tester logged the largest score in every fifth step. Without steering the metric was wrong, and with it the job failed in that step with a false cause.

**Cause.** The call that chooses was known by its number among all of the router's calls of `topk`, `max` and `sort`.

**Fix.** Calls are numbered by kind. All that could give each token its experts are of one kind, and any other is of that of its function and width.

**Tests.** `test_a_router_may_rank_its_scores_for_a_metric_in_only_some_passes` and the one after it, in `python/tests/test_what_a_job_gives.py`.

**Cost.** None was measured. An occasional call that could itself be the choice, such as the same `topk` before the real one, is still taken for it ([N988](n988-an-occasional-call-like-the-choice.md)). If the job then has other choices, it fails, and the message now names this cause too.
