# N684: the guard did not look into a global `nn.Module`

**How it showed.** An independent tester of the fix of [N680](n680-a-replaced-function.md) kept a module of their own class in a global variable, and changed its `scale` in step 4. The job ended as done,
and its unchanged fork at step 5 had other losses. The release before did the same. With `object` for `nn.Module`, the job was stopped.

**Cause.** `marks.py` looked into no module, because the guard watches the model's own in another way. One that was not among the model's `named_modules()` was watched by nothing.
The author found by reading that this also held for one in a closure or in an attribute's list, and for a parameter outside the model.

**Fix.** Such a module is looked into like an object of the user's: its class, mode, attributes, parameters and buffers, and its submodules at any depth. One in an attribute's list is put back before each pass, as the list is.
Jobs that were admitted without this are [judged in another way](../upgrades/n720-n721-the-guard-in-earlier-jobs.md).

**Tests.** `test_a_change_within_a_global_module_is_stopped` in `python/tests/test_research_late.py` was expected to fail and now passes. In `python/tests/test_guard.py`,
`test_a_change_within_a_module_outside_the_model_is_stopped` has ten more cases, and `test_a_module_outside_the_model_may_be_used_soundly` has others that must go on.

**Cost.** Each pass marks those modules twice. To keep that short for a teacher, a parameter is known by its count of writes and a sample of about 1,024 values, so a write through `data` to a few values of a large one is not seen.
A harmless change to such a module in a step that the trial did not try now fails a new job, as in [N681](n681-changes-that-nothing-reads.md).
