# Gradient credits could deadlock a pass on whole layers

**Found by** a reviewer of the design, a model, from reading. **We have not reproduced it.**

**How it would show.** The first layer has two replicas, which stand still in turn, and the layer above has ten or more. All hosts go idle, and the pass never ends.

**Cause.** A gradient that waits for a slow replica's credit may be handed to another replica. Its first wait stayed in the queue meanwhile, and took the next credit, which nobody used or returned. Two gradients that were handed in opposite directions thus each held what the other needed.

**Fix.** The first wait ends before the second begins. No other wait of the step is kept across another.

**Test.** `gradients_that_are_handed_back_and_forth_do_not_wait_for_each_others_credits`, in `crates/train/tests/step/replay.rs`, tries that scene, but also passes without the fix. With 42 choices of its pauses, no gradient was ever handed over. The first span must hold the whole window before that, which needs a third span that stands still at first.

**Cost.** None.
