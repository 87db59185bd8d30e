# N981: a job failed once an expert was idle, if its experts were told their counts

**How it showed.** An independent tester passed stacked experts the number of tokens of each, so that they skip idle ones. The job failed in the first step with an idle expert. The fix of [N969](n969-arguments-of-stacked-experts.md) caused it, and no release had it.

**Cause.** A pass's arguments were tried on experts that the pass had not chosen.

**Fix.** A difference counts only for an expert that the pass chose. Arguments that made one for another expert are not remembered as harmless.

**Tests.** `test_a_model_is_stopped_only_if_a_job_would_compute_otherwise` in `python/tests/test_sound_models.py`, in the cases `counts_with_an_idle_expert` and `skipping_a_chosen_expert`.

**Cost.** A pass that gives its experts further arguments keeps a copy of its choices.
