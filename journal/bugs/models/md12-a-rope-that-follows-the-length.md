# MD12. The advised engine refused `longrope` and `dynamic` too

**Found by** an independent tester of published models, a model.

**How it showed.** Beyond the original context, the PyTorch engine said that `inv_freq` changes in the forward pass.

**Cause.** transformers keeps the frequencies for the last length in that buffer.

**Fix.** Such a module computes on a copy of itself. Doing so only for long sequences failed, since the trial builds its model with short ones. A first pass to settle the buffer was rejected, since a shorter sequence would change it back.

**Test.** `test_a_rope_that_follows_the_length_trains_beyond_its_first_context`.

**Cost.** The frequencies are computed in each pass.

**JB3.** An independent tester of jobs, a model, found that this fix gave saved jobs other bits. Its wrapper passed for the user's code, so the head was no longer computed in blocks. The test is `test_a_rope_that_follows_the_length_leaves_a_stock_class_its_bits`.
