# Steering experts that are chosen by groups

**Problem.** DeepSeek-V3's router keeps each token's best `topk_group` of `n_group` groups, ranked by the sum of their two best
biased scores, and takes its top k among those. The first prototype of the PyTorch engine steered only that last top-k. The
bias then had no say in the choice of groups, and two groups dropped over twice as much as one. An exported model would also
have routed differently from the trained one, because transformers adds the bias first.

**Options.** Both put the choice of groups into the selector, after the bias and the dither.

1. *Mask.* Experts of the other groups get a very low score. This is what `trimtab.torch.steer` does.
2. *Margins through the group.* `steer` estimates each expert's load as a function of its bias from the tokens' margins. Under a
   mask, an expert of an excluded group looks out of reach even if its group lost by a hair, so the estimate is too flat and the
   correction overshoots. Here the margin is the nearer of the distances to the cutoff among experts and to the cutoff among groups.

I expected that the distance between groups should be halved, because a group's two best experts tend to move together.

**Measurement.** The closed loop of `crates/balance/tests/controllers.rs`, on its `moving` scores, with 8,192 tokens in 16 rounds
and a capacity factor of 1.25. Each cell is the share dropped in steps 1 and 2, and the hottest expert's load over the mean in
steps 3 to 10.

| Experts, top k | Groups | Mask | Margins | Margins, halved | No groups |
|---|---|---|---|---|---|
| 8, 2 | 1 of 4 | 0%, 1.091 | 0%, 1.005 | 0%, 1.007 | 0%, 1.009 |
| 16, 2 | 1 of 4 | 0%, 1.260 | 0%, 1.024 | 0%, 1.046 | 0%, 1.015 |
| 64, 2 | 1 of 8 | 7.28%, 2.166 | 0%, 1.049 | 0%, 1.109 | 0%, 1.038 |
| 64, 6 | 3 of 8 | 1.33%, 1.034 | 0%, 1.022 | 0%, 1.035 | 0%, 1.020 |
| 256, 8 | 4 of 8 | 0%, 1.070 | 0%, 1.052 | 0%, 1.052 | 0%, 1.051 |

**Decision.** Margins through the group, unscaled. Halving them was worse. The code is in a file of its own,
`crates/balance/src/group_limit.rs`, and ranks one token at a time. The vectorised selector of jobs without groups is untouched.

**In a real job.** A two-layer DeepSeek-V3 with 32 experts and top-4, for 200 steps of 4,096 bytes of text, with one seed:

| Groups | Controller | Dropped | Hottest expert, median | Held-out loss |
|---|---|---|---|---|
| None | `steer` | 0.0002% | 1.06 | 2.339 |
| 4 of 8 | `steer` | under 0.0001% | 1.06 | 2.316 |
| 1 of 4 | `steer` | under 0.0001% | 1.07 | 2.375 |
| 4 of 8 | `sign`, which is DeepSeek's own rule | 6.2% | 1.46 | 2.334 |

`trimtab.torch.steer` still masks, because its GPU kernels have no margins for groups.
