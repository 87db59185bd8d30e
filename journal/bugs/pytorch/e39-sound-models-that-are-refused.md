# E39. Sound models were refused (one kind is open)

**Found by** the project's own tests.

**How it showed.** A job was refused or failed for a hook on an expert's weight that printed the step, for a [variable that every pass assigns](n681-changes-that-nothing-reads.md) but only a late step changes, or for [a second `topk`](n988-an-occasional-call-like-the-choice.md) that only some passes make before their choice.

**Cause.** Experts were not told the step. The guard could not tell that a change would be overwritten. A router's call must be answered before it is known to be the choice.

**Fix.**

- The trial accepts a hook on stacked experts that gives the same in up to 4,000 steps. One with a schedule is still refused, since a host of an earlier release would tell it 0.
- A pass keeps an unexpected change to itself. Its worker then runs this step, an evaluation, the next step and the experts, with and without the change. The job goes on if all agree and the next step overwrites it. Nothing rests on that worker's memory, so a restart cannot turn a refusal into a wrong step. A change that depends on the data, or that an optimizer of the user's might read, still fails.
- If the answered call's indices do not reach the experts, the worker begins the pass again with the answers that it has had, and answers a neighbouring call. The host's choices go only to a call with the same scores. The first call so reports what it would without a job, and [a router that chooses in an earlier line](n1201-a-router-that-chooses-in-an-earlier-line.md) never gets this far. An export with an added bias does the same with the block around its router.

**What is left.** A count that a late step raises and nothing reads is never overwritten, so only a trial of every later step, and of every fork's, could clear it. An occasional call on other scores has already had the host's choices, which cannot be taken back. Both fail by name.

**Test.** `test_a_hook_on_stacked_experts_may_ask_for_the_step_to_print_it`, the cases in `OVERWRITTEN`, `test_a_router_may_make_the_same_call_as_its_choice_in_only_some_passes` with its compiled twin, and the last five tests of `python/tests/test_real_passes.py`.

**Cost.** The trial runs such a hook up to 4,000 times. Only passes that used to fail pay for the rest. One with such a change runs six more sequences, and one with such a call begins again once for each layer. A next step that reads the variable first only on other data is no longer stopped.

**Undone in part.** The second fix let a job [train wrongly in silence](tr1-a-late-schedule-of-experts.md), so such a change fails the job again. The cases in `OVERWRITTEN` are expected failures once more.
