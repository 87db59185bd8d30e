# T8: After the gradient had fallen, old scales inflated its norm

**How it showed.** With `betas = [0.9, 0.999]`, after a change to easy text, `gradient_norm` was up to twice what PyTorch found.

**Cause.** The scales follow the second moments, which remember large gradients for a thousand steps. Only an overflow made a step be redone.

**Fix.** The all-reduce of the norm also adds up the squared steps of all integers, which bounds what rounding can have added. If that is over 4% of the squared norm,
the step is redone with finer scales, at most three times. A chunk is refined only as far as its sums are sure not to overflow. The decision is made from exact sums,
so it does not depend on the hosts. In the case that showed the bug, the norm is now within 0.9% of that at `f32`; it was 27% too large.

**Test.** `the_norm_is_right_after_the_gradient_has_fallen` in `crates/train/tests/step/rounding.rs`. Before, its norm was 24% too large.

**Cost.** A step whose gradient is below about a third of the recent ones takes two passes, for as long as the second moments lag. Such steps get other bits
([T4](t4-numerics-version.md)). An ordinary job of 150 steps with AdamW and four partitions ended with exactly the held-out loss that it had before.
The all-reduce is 13 words longer.
