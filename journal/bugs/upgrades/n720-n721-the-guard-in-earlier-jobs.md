# N720 and N721: the guard in jobs that 27ee6b40 began

**How it showed.** The author, by reading. The fixes of [N564](../pytorch/n564-n565-a-function-in-a-class-and-a-zero-expert.md), [N680](../pytorch/n680-a-replaced-function.md) and [N684](../pytorch/n684-a-global-module.md) did not apply to a job of the release before, or to its forks.
Such a job could still replace a function or change a global module, and end as done with wrong steps (N720).

**Cause.** Its trial did not note which of those values passes make anew, and its code cannot be changed. To fail it for every such change [failed sound jobs](n683-an-earlier-job-that-replaces-an-object.md).

**Fix.** The guard also marks the values that the job's trial did not see. A change to one is tried as an added item is. Short passes of the next two steps, the last and an evaluation run once with the change and once as a new worker would run them.
The job fails, before the step is saved, only if they differ. The next step also gets the attributes that the pass has left, as in plain PyTorch. This is repeated in every step that has such a change.

**Tests.** `test_a_job_of_27ee6b40_is_stopped_if_a_later_step_reads_what_its_trial_did_not_see` and `test_a_job_of_27ee6b40_goes_on_after_a_change_that_no_later_step_reads` in `python/tests/test_guard.py`.
By hand, 27ee6b40 trained three steps of several models. Forks of `global_function` and of N684's model were then stopped in step 4, and those of two sound ones had that version's digests at step 8.

**Cost.** Such a job marks its values twice. In a step with such a change, each worker runs up to eight more passes of one short sequence through the dense layers.

**A second attempt (N721).** That try did not show a change that only the experts read, that was written into a tensor in place, or that only an untried step reads. All three are now stopped.
The experts [are tried too](../pytorch/n738-an-added-item-that-experts-read.md). A worker keeps a copy of each such tensor as it was built. And a worker that has seen such a change tries each later step, and the one after it, when it gets there.
The tests are `test_a_job_of_27ee6b40_is_stopped_if_only_its_experts_read_such_a_change` and those that follow it.
The copies double the memory of a teacher outside the model. After such a change, each worker runs six short passes and a few experts of each layer in every step. Neither was measured.

**What remains of N721.** The change is known only to the workers that made it. It goes unseen if the job restarts before the step that reads it, if only rare data reads it, or if it is in a module's attribute that the next step does not read.
To fail the job for the change alone would also fail sound ones, whose code cannot be changed, and running its trial again [refuses sound changes too](../pytorch/n681-changes-that-nothing-reads.md).
A change in a step before the upgrade has left no trace in the saved state. `test_a_job_of_27ee6b40_is_stopped_if_it_restarts_before_a_step_reads_such_a_change` is expected to fail.

**Closed by consent.** What remained cannot be seen, so such a job now fails before its next step unless it has `torch.allow_weaker_guard`. So does a job from before the guard, which sees even less.
Its steps can still be exported and forked. The leader decides this when the job gets hosts, so it holds for a job that is resumed, restored, forked or merely running during the upgrade.
`test_a_job_with_a_weaker_guard_goes_on_only_with_consent_and_with_its_tables_sorted` has replaced the expected failure.
