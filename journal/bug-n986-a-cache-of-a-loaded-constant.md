# N986: a cache of a constant parameter is refused with `init.path`

**How it showed.** An independent tester cached a table of positions whose frequencies are a frozen parameter, and loaded a checkpoint with the same values. The fix of [N978](bug-n978-a-cache-from-the-build.md) refuses that, and `b61307be` trained it.

**Cause.** The trial does not read `init.path`, so it assumes that every weight changes.

**What was tried.** No change was made. To exempt frozen parameters, or to undo that fix, would again train silently with a stale cache when the checkpoint does differ, which is worse. A fix must give the trial the checkpoint's values.

**Test.** `test_a_cache_of_a_constant_that_is_loaded_unchanged_is_accepted` in `python/tests/test_sound_models.py` is expected to fail.
