# N734: a pass could give one of the model's modules another method or class unseen

**How it showed.** An independent tester set `self.gate.temperature = self.gate.late_temperature` in step 5, and in another model assigned a module's `__class__`. Both jobs ended as done with other steps than plain PyTorch's, and the second differed from its unchanged fork.

**Cause.** The trial did not count the use of a method as the read of an attribute, so an attribute that hid the method was not watched. Nothing noted a module's class, and a new one stayed in the workers that had seen that step.

**Fix.** Both are now attributes like any other: the trial notes who reads and assigns them, each pass begins with them as they were built, and the guard judges a change. In a job of 27ee6b40, such a change [is tried](../upgrades/n720-n721-the-guard-in-earlier-jobs.md).

**Tests.** `test_a_module_that_gets_another_method_or_class_in_one_step_is_stopped` in `python/tests/test_guard.py`, with cases of earlier jobs and of sound models beside it.

**Cost.** Each pass marks one more value for each module, which was not timed.
