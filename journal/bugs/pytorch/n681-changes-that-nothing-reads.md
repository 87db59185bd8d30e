# N681: sound models failed for a change that no later pass reads

**How it showed.** An independent tester of the fix of [N564](n564-n565-a-function-in-a-class-and-a-zero-expert.md) had three models that the release before had trained correctly, and that now failed in step 4 or 5. Two chose a function in every pass
before they called it, and chose another only in steps that the trial does not try. The third had a decorator that counted calls.

**Cause.** The trial takes a global variable to be made anew only if it sees another object there. Any other change failed the job, whether or not anything reads it.

**What was tried.** The guard let a change pass if the user's source showed that its name was dead: each read followed an unconditional assignment in the same call, or was an augmented assignment. Since another package might read it,
the first such change was also tried as an added item is, against a worker that lacked it. Trying alone was rejected, because it covers four passes, and a value that only a fifth reads would give wrong steps.

**Why it was undone.** An independent tester wrote three models that the guard had stopped before, and that now ended as done with wrong steps. In one, `PHI.loc *= 0` passed for a count, while the experts read it through PyTorch's
`Normal.cdf`, and the try runs no experts. In another, a count made a dictionary's key of the same name dead. The third read `SLOTS[at].scale` after `at` had changed. Spelling cannot show that nothing reads a value,
and a wrong step is worse than a refusal. So the bug is open, and [N680](n680-a-replaced-function.md), which was fixed with it, stays fixed.

**A second attempt.** Any sound fix must show in every later pass, on any worker, that the value is not read, since the saved state does not record the change. The idea was to remove such names before each pass, so that a read would fail.
A prototype showed that this is not sound either. In its model every pass assigns a function, and step 6 first reads it with `globals().get` or with a default for `getattr`. Neither fails for a missing name.
Step 6 then had a loss of 88.81 in place of 91.32, with no error, and the steps that the trial tries all agreed. Python reports no read of a global variable, short of tracing every instruction. Removal would not help the count either, which is read in order to be raised.

**Tests.** `test_a_change_that_no_later_pass_reads_does_not_fail_the_job` in `python/tests/test_research_late.py` and `test_passes_that_take_turns_each_read_the_global_variable_that_they_assigned` in `python/tests/test_trial.py` are expected to fail.
Any later fix must still stop `attribute_that_experts_read_through_another_package` and `global_function_that_is_read_before_it_is_assigned`, in the first of those files, and pass `test_a_function_that_every_pass_assigns_is_stopped_if_a_late_step_reads_it_first` in `python/tests/test_guard.py`.

**Cost.** A new job with such a model fails with the variable's name, before the step is saved. For a class's function or a decorator's attribute, the release before let those pass, as it did the ones that gave wrong steps.
