# RN24. A chat job could not restart from a full cache

**Found by** an independent tester of runs, a model.

**How it showed.** With S3 down, `resume` stalled on `chat.index`, and forks were refused.

**Cause.** The index was read before the cache was turned on, and `eval.sets` were always asked for anew.

**Fix.** Every reader uses what the cache has, whether it fills the cache or not. Known sets open from it during an outage.

**Test.** `test_a_fork_of_a_chat_job_trains_from_the_cache`.

**Cost.** None. A server whose machine has no copy of the index answers 503 to such a fork.
