# T3: Muon's updates were largely made of rounding noise

**How it showed.** With two or more partitions, the update of `o_proj` was up to 78% of its norm away from that of the same job at `f32`.

**Cause.** Gradients were rounded to a quarter of their root mean square, which suits AdamW. Muon raises a gradient's weakest directions to full size,
and those held mostly rounding.

**Fix.** A job with Muon rounds to 1/1024, and redoes a step that turns out coarser than 1/256 ([T8](t8-stale-scales.md)). The same update is now off by 1%.
The estimates of logged and sent bytes count one more byte for each parameter.

**Test.** `muons_update_is_not_made_of_rounding` in `crates/train/tests/step/rounding.rs`. Before, its first matrix was off by 21%.

**Cost.** Jobs with Muon get other bits ([T4](t4-numerics-version.md)), and their gradients are a byte longer. In a small job with four partitions, on two hosts
in two groups, a step's gradient log grew from 316 to 603 kB, and the bytes that it sent from 526 to 953 kB.

An attack on this fix found two more ways to the same harm: [very small gradients](n130-muon-small-gradients.md), and [a model's own optimizer](n131-own-optimizer-rounding.md).
`python/tests/test_default_precision.py` now compares fixed and random jobs at the default precision with PyTorch. With the program of `4fcd48e`, its cases for T1, T3, T6 and T8 all fail.
