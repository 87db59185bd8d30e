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

The two changes together pass the rule in every part. They are the default, and only together, for models that are large enough to gain from both. Muon has since [gone back to `int16`](../../bugs/arithmetic/e17-muon-and-the-sampled-head.md).

These are the pairs that have been scored, with standard errors. The last column is the source with the highest mean cost.

| Part | Optimizer | Arm | Seeds | Loss of int16 | Cost, % | In the worst source, % |
|---|---|---|---|---|---|---|
| long | adamw | aux | 1 | 2.0847 | -0.338 | -0.162 |
| long | adamw | sampled | 1 | 2.0847 | -0.453 | -0.288 |
| long | adamw | sampled+back7 | 1 | 2.0847 | +0.272 | +0.475 |
| scratch | adamw | sampled | 6 | 3.8555 | -0.259 ± 0.189 | -0.109 ± 0.220 |
| scratch | adamw | sampled+back7 | 6 | 3.8555 | -0.415 ± 0.090 | -0.274 ± 0.118 |
| scratch | muon | sampled | 6 | 3.4903 | -0.543 ± 0.066 | -0.434 ± 0.046 |
| scratch | muon | sampled+back7 | 6 | 3.4903 | -0.502 ± 0.074 | -0.407 ± 0.106 |
| tuning | adamw | sampled+back7 | 2 | 2.0360 | -0.044 ± 0.014 | +0.030 ± 0.027 |
| tuning | muon | sampled+back7 | 2 | 2.0469 | -0.054 ± 0.012 | +0.028 ± 0.035 |

**The long run is close to the limit, and has no standard error.** The gain of the short runs does not survive a large batch. On the job's own, smaller held-out sample, `sampled+back7` was 1.0% above `int16` at step 200,
3.7% above at step 300, 0.6% above at step 500, and 0.08% below at the end.

**That lag seems to come from the 7 bits.** `sampled` alone was below `int16` at every evaluation of the long run. These are the costs of 7 bits on top of it.

| Part | Optimizer | Seeds | Cost, % |
|---|---|---|---|
| scratch | adamw | 6 | -0.155 ± 0.146 |
| scratch | muon | 6 | +0.040 ± 0.069 |
| long | adamw | 1 | +0.729 |

Judged as a change by themselves, 7 bits would fail the rule in the long run. One pair of short runs with AdamW has a standard deviation of 0.22 to 0.46%, so one seed does not settle that. More seeds of the long run should come before any further cheaper arithmetic.
`sampled` alone was not finished in tuning.

## At a width that gets the default

The models above that start from random weights are too narrow to get the default. So we ran three paired seeds of one that does, with `trimtab run` of `79db17ff` on one host.
It has 2 layers of width 256, 4 heads, sequences of 128, top-2 of 16 experts of width 128, and 4,096 words. The rate was 0.002, with 40 steps of warm-up and a `decay_share` of 0.4.
The data were 40 million tokens of the reference corpus, with a sixth of its code and half of its dictionary. The loss is the job's own, on 294,912 held-out tokens, whose forward pass is the same in both arms.

| Optimizer | Steps × tokens | Loss of `int16`, by seed | Cost of `sampled+back7`, % | Mean and standard error, % |
|---|---|---|---|---|
| AdamW | 340 × 32,768 | 3.1771, 3.1538, 3.1680 | +0.377, -0.245, +0.069 | +0.07 ± 0.18 |
| Muon | 200 × 8,192 | 3.8849, 3.8884, 3.8820 | -0.009, +0.039, -0.034 | 0.00 ± 0.02 |

Both pass the rule, so AdamW keeps the default. Muon keeps `int16`, which it has for its updates and not for its loss.

This is weak evidence. One seed of AdamW is above the limit, and the mean is only 1.3 standard errors below it. At step 170 all three lagged, by 0.05 to 0.22%.
A run of AdamW saw a tenth of the long run's tokens, in a quarter of its batch, so it cannot rule out that run's lag.

## `steer` against an auxiliary loss

With the same arithmetic, `steer` ended the long run **0.34% above `aux`,** which is below the 0.5% at which we would have looked for a cause. It has one seed, and the rival's weight was not tuned.
The gap was 0.17% in code, which is three quarters of the text, 1.0% in the dictionary and 1.3% in Russian. On the job's own smaller sample, `steer` was within 0.33% of `aux` at all sixteen evaluations, and 0.02% below it at the end.
With `sampled` it ended 0.12% below that run of `aux`, and with `sampled+back7` 0.61% above. So this model shows no gap like K10's, but it has only 32 experts and top-2, and K10 stays open.

The short runs test less than we meant them to. Their expert chunks have 16 rows, and so the routed experts' weight gradients kept 16 bits. Only the long run has bytes there.
