# Y6: a rate that the optimizer changed was ignored

**How it showed.** With a `LinearLR` attached by a step hook, a job trained at the warm-up's first rate for ever. `group["lr"] *= 0.7` in `step` had no effect either.

**Cause.** Every update overwrote `lr`, and the check did the same to its reference, so the two agreed.

**Fix.** `lr` is a setting like any other. If the first step changes it, it is saved, it begins at the group's own rate, and `status` says that the job's schedule does not apply.
If only a later step changes it, that is refused by name. A hook that sets it through a closure has the optimizer made anew for each update. The reference keeps a rate that its
step has set. A scheduler of torch's has its state outside the optimizer, and is refused by name.

**Tests.** `test_a_scheduler_on_the_optimizer_is_refused` and `test_a_rate_that_the_optimizer_sets_is_kept_whatever_the_jobs_schedule` in `python/tests/test_own_models_at_length.py`.

**Cost.** Such a rate takes two words of each chunk's state. The probe has a new field, `observed`. Forks of jobs without it keep their layout, and so their old rates.
