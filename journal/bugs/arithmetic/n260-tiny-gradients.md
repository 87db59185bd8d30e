# N260: Tiny gradients were still rounded away where the optimizer scales them up

**How it showed.** An attack on the fix of [N130](n130-muon-small-gradients.md) found three more ways to the same harm. Each figure is how far the update of `q_proj` was from that at `f32`, as a share of its norm.

- With Muon and output projections that start at zero, the second update was off by 54%.
- With AdamW, `optimizer.eps = 1e-15` and `model.init_std = 0.002`, the first was off by 103% and the second by 46%.
- With Muon and `model.init_std = 0.001`, the second was off by 43%. There it was the job at `f32` that rounded more coarsely.

**Cause.** The finest step of the integers assumed an epsilon of 1e-8. N130 lowered it only for Muon, only at the default precision, and only for blocks with a history.
Behind a matrix of zeros, a block has no gradient in the first step, and so no history in the second.

**Fix.** One rule now covers Muon, a model's own optimizer and any epsilon below 1e-8, at every precision. The first step is redone to use all bits, and the lower floor holds for every block
with a history, and in steps 2 to 4 for all blocks. That floor is 2^-38 of the mean gradient, since a row of the embedding that has long been unused must not overflow by much.
A gradient near it is still rounded coarsely: from `model.init_std = 0.002`, Muon's update of `q_proj` at `f32` is off by 20%, where it was 44%.

**Test.** `test_tiny_gradients_that_the_optimizer_scales_up_are_not_rounded_away` in `python/tests/test_default_precision.py` compares three such jobs with PyTorch. The two with Muon were off by 87% and 27%, and now are by 1% and 8%.

**Cost.** A job with a smaller epsilon computes its first step twice. In steps 2 to 4 of all these jobs, a new row of the embedding can overflow, and that step is then redone.
They get other bits, under version 6 of the arithmetic, which had not been released, so its golden digest for Muon was replaced.

**Attack.** Somebody else found the same digests for Muon from small weights on one host, on four of which two were killed, and in a fork from step 2, and four redone steps in 30 with a vocabulary of 4,096, with Muon at `f32` and with a small epsilon at both precisions.
