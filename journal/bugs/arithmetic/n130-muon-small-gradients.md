# N130: Muon's updates were still made of rounding where gradients are very small

**How it showed.** An attack on the fix of [T3](t3-muon-rounding.md) compared updates with PyTorch's, from the same weights. With `model.init_std = 0.006`, that of `q_proj`
was off by 28% of its norm, and with 0.002 by 186%.

**Cause.** No step of the integers was finer than a tenth of AdamW's epsilon. Muon has no such epsilon, and scales up a gradient of any size.
The first step has no history, so all of it was rounded at that floor.

**Fix.** With Muon the floor is 256 times lower for every block that has a history, and the first step is redone to use all bits, as at `f32`.
Blocks without history keep the old floor, so that new rows of the embedding do not overflow.

**Test.** `muon-from-small-weights` in `python/tests/test_default_precision.py`. Before, `q_proj` was off by 161%, where 15% is allowed.

**Cost.** The first step of a job with Muon is computed twice. In a job of 120 steps no other step was redone, and the median step sent 0.1% more bytes.
Version 6 of the arithmetic had not been released, so its golden digest for Muon was replaced.
