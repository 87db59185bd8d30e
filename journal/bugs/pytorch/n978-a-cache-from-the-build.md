# N978: a cache kept what the pass that built the model had put there

**How it showed.** An independent tester cached a quantised frozen weight in a dictionary, and loaded others with `init.path`. The job used the random ones, and was 6.3 from plain PyTorch in its first step. A prior from the first batch came from random tokens.

**Cause.** Building a model runs passes. Their attributes are put back, but not the items of containers, or global variables. Both copies in the trial had the same items.

**Fix.** If those passes have left any, the trial fills them anew twice: with other tokens, and with other weights if the job has `init.path`. It refuses the job if the next pass differs. To put the items back instead would have changed the bits of jobs that work.

**Tests.** `test_a_cache_of_the_first_tokens_is_refused` and the one after it, in `python/tests/test_what_a_job_gives.py`.

**Cost.** Such a trial has six more passes. A job that was admitted earlier goes on as it was, and can be submitted again only under its id ([N985](../upgrades/n985-a-job-of-b61307be-is-submitted-again.md)). A cache within `functools.cache` is not seen.
