# TK1. With tight memory and `save.every` above 1, whole layers deadlocked in their second step

**Found by** an independent tester of the core, a model.

**How it showed.** With no fault, all hosts waited for memory in step 2 and went idle.

**Cause.** A pass that has no room beside the last step's share waits until that is freed. The saver freed it once it had dealt with that step. For a skipped step, it first waits until the next has been computed, in case a save is ordered meanwhile.

**Fix.** The saver frees a skipped step's shares before that wait. An ordered save needs only the step's state.

**Test.** `so_it_does_if_it_skips_steps_between_saves` in `crates/chaos/tests/tight_memory.rs`.

**Cost.** A fault in the step after a skipped one now always runs the skipped one again. Its shares used to spare that if it was the first since a save.
