# Gradient credits could deadlock a pass on whole layers

**Found by** a reviewer of the design, a model, from reading. We then reproduced it in a test.

**How it showed.** The first layer had two replicas, which stood still in turn for 2 s each, and the layer above had ten or more. All hosts went idle, and the pass never ended.

**Cause.** A gradient that waits for a slow replica's credit may be handed to another replica. Its first wait stayed in the queue meanwhile, and took the next credit, which nobody used or returned. Two gradients that were handed in opposite directions thus each held what the other needed.

**Fix.** The first wait ends before the second begins. No other wait of the step is kept across another.

**Test.** `gradients_that_are_handed_back_and_forth_do_not_wait_for_each_others_credits`, in `crates/train/tests/step/replay.rs`.

**Cost.** None.
