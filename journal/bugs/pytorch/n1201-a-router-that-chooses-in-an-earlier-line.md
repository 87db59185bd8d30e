# N1201: a fix of N988 refused a router that sometimes chooses in an earlier line

**How it showed.** An independent tester wrote a router that always ranks its plain scores, but from step 5 on, or in an evaluation, chooses by an earlier `topk` of other scores. `70367e43` trains it as plain PyTorch does.
With the fix of [N988](n988-an-occasional-call-like-the-choice.md) the trial refused it, and a job that `70367e43` had begun failed in step 5. No release had this.

**Cause.** That fix passed over any call which the call that chose while the model was built must follow. But this router and that of N988 make the same calls in the same order. They differ only in which result they use afterwards, and a call must be answered when it is made.

**Fix.** The fix of N988 is undone, so the order of the calls decides again.

**Test.** `test_a_router_may_choose_in_an_earlier_line_in_only_some_passes` in `python/tests/test_sound_models.py`.

**Cost.** N988 is open again without `torch.compile` too. Its router is refused or fails, as under `70367e43`.
