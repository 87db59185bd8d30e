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

The two changes together pass the rule in every part. They are the default, and only together, for models that are large enough to gain from both.

These are the pairs that have been scored, with standard errors. The last column is the source with the highest mean cost.

| Part | Optimizer | Arm | Seeds | Loss of int16 | Cost, % | In the worst source, % |
|---|---|---|---|---|---|---|
| long | adamw | sampled+back7 | 1 | 2.0847 | +0.272 | +0.475 |
| scratch | adamw | sampled | 3 | 3.8602 | -0.606 ± 0.081 | -0.502 ± 0.116 |
| scratch | adamw | sampled+back7 | 6 | 3.8555 | -0.415 ± 0.090 | -0.274 ± 0.118 |
| scratch | muon | sampled | 3 | 3.4879 | -0.564 ± 0.142 | -0.378 ± 0.063 |
| scratch | muon | sampled+back7 | 6 | 3.4903 | -0.502 ± 0.074 | -0.407 ± 0.106 |
| tuning | adamw | sampled+back7 | 2 | 2.0360 | -0.044 ± 0.014 | +0.030 ± 0.027 |
| tuning | muon | sampled+back7 | 2 | 2.0469 | -0.054 ± 0.012 | +0.028 ± 0.035 |

**The long run is close to the limit, and has no standard error.** The gain of the short runs does not survive a large batch. On the job's own, smaller held-out sample, `sampled+back7` was 1.0% above `int16` at step 200,
3.7% above at step 300, 0.6% above at step 500, and 0.08% below at the end. One seed cannot say whether that lag is the arithmetic's or chance.

The runs of `sampled` alone and of `aux` are unfinished, so the evidence is only for both changes together. `steer` was 0.29% above `aux` at step 50, 0.33% below it at step 100, and 0.02% above it at step 150.
That says nothing about K10, whose gap opened only later in earlier runs.

The short runs test less than we meant them to. Their expert chunks have 16 rows, and so the routed experts' weight gradients kept 16 bits. Only the long run has bytes there.
