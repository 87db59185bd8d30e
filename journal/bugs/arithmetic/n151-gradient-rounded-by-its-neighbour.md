# N151: a small tensor's gradient was rounded by the size of its neighbour's

**How it showed.** A state-space layer has `dt_bias`, of 32 values, beside a layer scale whose gradient is far larger. At the default precision `dt_bias` ended 130% off the move that plain PyTorch made in
eight steps. With `exchange.precision = "f32"` and longer sequences it was 0.05% off. Nothing warned.

**Cause.** As in Y2, but for gradients. They are summed as integers with one scale for each 64 values, whatever tensors those belong to, in steps of up to a quarter of the block's root mean square.
AdamW then divides each value by its own size, so a tensor with a small gradient follows the rounding. An optimizer of the user's that orthogonalises also got AdamW's coarse steps.

**Fix.** A user's own model gets the steps of a job that rounds nothing, 2^-19 of the block's root mean square, but no finer than the usual 2^-30.

**Test.** `state_space_with_layer_scale` in `python/tests/test_research_models.py`.

**Cost.** By its bits, a gradient takes up to three bytes a value between hosts, in place of one. `examples/models/handwritten` on two hosts, with 2,048 tokens a step, sent a median of 1.52 MB
a step, and 1.47 MB before. The share grows with the parameters for each token. Such jobs get other bits.

**Check.** Its test fails with the fix switched off.
