# What cheaper arithmetic costs in loss

**The problem.** [The sampled head](sampled-head.md) and bytes in the backward products add noise to every gradient. A prototype's five paired seeds gave -0.65 ± 0.14% of held-out loss for the first, and -0.50 ± 0.22% for both.
But those runs saw 3.7 million tokens in batches of 4,096, from random weights and with AdamW alone. A large batch averages noise away and leaves any bias, a trained model has outliers, and Muon magnifies rounding.

## The plan

We fixed the arms, the seeds and the rule before the runs. **A change becomes the default only if its mean cost is at most 0.3% in each part, with each optimizer.**
`bench/arithmetic_study.py` trains with `trimtab run`, and has transformers score each export in `f32`.

| Part | Model | Steps × tokens | Optimizers | Paired seeds |
|---|---|---|---|---|
| `scratch` | 4 layers of width 128, top-2 of 32 experts, and 32,768 words | 900 × 4,096 | AdamW and Muon | 6 |
| `long` | The same | 800 × 131,072, which is just under one epoch of the reference corpus | AdamW | 1 |
| `tuning` | SmolLM2-135M, upcycled to top-2 of 3 experts | 40 × 4,096 | AdamW and Muon | 2 |

The arms are `int16`, `sampled` and `sampled+back7`. The long run also has `aux`, a dropless auxiliary loss of weight 0.01, which was not tuned for this model. It asks whether `steer`'s gap remains with a large batch.

The sizes follow from a budget of 25 core-hours. So the first model is narrow, the long run has no standard error, and the tuning is short.

## Results

The runs have not all ended, so both changes are still off by default.

These are the pairs that have been scored, with standard errors. The last column is the source with the highest mean cost.

| Part | Optimizer | Arm | Seeds | Loss of int16 | Cost, % | In the worst source, % |
|---|---|---|---|---|---|---|
| scratch | adamw | sampled | 2 | 3.8665 | -0.686 ± 0.020 | -0.616 ± 0.037 |
| scratch | adamw | sampled+back7 | 6 | 3.8555 | -0.415 ± 0.090 | -0.274 ± 0.118 |
| scratch | muon | sampled | 1 | 3.4532 | -0.297 | -0.127 |

The long runs are unfinished. `sampled` was 0.25% below `int16` at step 50. `steer` was 0.29% above `aux` at step 50, 0.33% below it at step 100, and 0.02% above it at step 150.
That says nothing about K10 yet, whose gap opened only later in earlier runs. No tuning run has ended.
