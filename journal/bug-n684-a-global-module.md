# N684: the guard does not look into a global `nn.Module`

**How it showed.** An independent tester of the fix of [N680](bug-n680-a-replaced-function.md) kept a module of their own class in a global variable, and changed its `scale` in step 4. The job ended as done,
and its unchanged fork at step 5 had other losses. The release before does the same. With `object` for `nn.Module`, the job is stopped.

**Cause.** `marks.py` looks into no module, because the guard watches the model's own in another way. One that is not among the model's `named_modules()` is watched by nothing.

**What was tried.** No fix has been tried, so the bug is open. It was found too late to test one. A fix would look into the modules that are no part of the model, and must leave jobs
that were admitted without that alone, as [N683](bug-n683-an-earlier-job-that-replaces-an-object.md) shows.

**Test.** `test_a_change_within_a_global_module_is_stopped` in `python/tests/test_research_late.py` is expected to fail.
