# N986: a cache of a constant parameter was refused with `init.path`

**How it showed.** An independent tester cached a table of positions whose frequencies are a frozen parameter, and loaded a checkpoint with the same values. The fix of [N978](n978-a-cache-from-the-build.md) refused that, and `b61307be` trained it.

**Cause.** The trial does not read `init.path`, so it assumed that every weight changes. It also left out the buffers that `init.path` replaces, so a cache of one of those was silently stale. The author found that by reading.

**Fix.** The trial finds the frozen dense weights and the buffers on which a cache or a view depends, and notes their names. Before its first pass, each worker compares the job's values of those with the ones that `model()` gave.
If they differ, the job fails with that name, and no step is saved. A cache of a trained weight or of an expert's is still refused by the trial.

**Tests.** `test_a_cache_of_a_constant_that_is_loaded_unchanged_is_accepted` and `test_a_job_with_a_cache_or_a_view_of_a_constant_fails_only_if_another_is_loaded`, in `python/tests/test_sound_models.py`.

**Cost.** A stale cache of a frozen weight now fails the job in its first step, and is no longer refused when it is submitted. The trial has a few more passes for each such tensor, up to a bound. Beyond that it notes some that do not matter.
A host of `70367e43` would not make the comparison, so the trial writes its notes for a cache of a parameter in a form on which that host fails, with a Python error.
