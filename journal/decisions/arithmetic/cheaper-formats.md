# Cheaper formats for wide layers

**The problem.** The products of a layer of abyss run at 60 to 80% of their peaks, so only other formats can make it much faster. A seventh of its operations computed gate and up values a second time, since
its hosts have no memory for them as `f32`. Attention's sums over tokens were bfloat16, which Zen 3 and Ice Lake emulate, and which [must run twice](cost-of-the-checks.md) to be checked.

**The choice.** New jobs with 7-bit backward products, AdamW, no adapters and a width of 512 or more get four [rules](../../../docs/reference/job-file.md#rules). Saved jobs keep their bits.

| Rule | What it does |
|---|---|
| `RoundsActivations` | Hidden states and their gradients are bfloat16, so they cross a cut in half the bytes. The backward pass sees gate and up values as bytes with a scale for every 32, whether it has kept them or computes them again. A routed row of abyss then keeps 3,264 bytes in place of 12,288, and shared experts keep theirs too. |
| `IntegerAttention` | The three backward sums take 7 bits. The forward sum takes 16 bits for the spans of 128 keys that a query sees whole. |
| `GateAndUpOfBytes` | Training takes gate and up from 7 bits. Only jobs with 32,768 tokens a step or more get it. |
| `LongSpans` | 7 bits have one scale for 256 values, in all of the layers' products with weights and in the experts' weight gradients. |

## What each gains

These are milliseconds of processor time for a token, from a dev build of `cargo bench -p trimtab-engine-native -- abyss int7 sampled`, with the variants at once on five overloaded cores of an Ice Lake.
Each is one run. The head, which no rule changes, took 0.46 to 0.55, so **a figure may be 9% off, which is as much as most single gains.** Spans were 512 long in these runs.

| With VNNI | Layers forward | Experts forward | Experts backward | Layers backward | All passes | Gain |
|---|---|---|---|---|---|---|
| No rule, and nothing kept | 0.91 | 0.89 | 2.12 | 1.94 | 6.36 | 1 |
| `RoundsActivations`, with values kept | 1.01 | 0.99 | 1.38 | 1.97 | 5.89 | 1.08 |
| `IntegerAttention` | 0.85 | 0.92 | 2.18 | 1.42 | 5.87 | 1.08 |
| `GateAndUpOfBytes` | 1.02 | 0.78 | 1.57 | 1.99 | 5.87 | 1.08 |
| `LongSpans` | 1.06 | 0.82 | 1.88 | 1.95 | 6.17 | 1.03 |
| All four, and routed experts keep nothing | 0.83 | 0.62 | 1.42 | 1.20 | 4.55 | **1.40** |
| All four, with values kept | 0.76 | 0.79 | 1.26 | 1.14 | 4.50 | **1.42** |

With AVX2 forced, the first three rules with kept values took 8.34 against 12.15, which is **1.46** times as fast, in one such pair before the cheaper checks of products. The kernel of bytes was then 51% of the profile and that of 16 bits 23%.

Once gate and up come from 7 bits, keeping them gained almost nothing here. It should save about a tenth, by its multiply-adds. That process had the slowest head, and kept values also need fresh memory, so this needs idle cores.

## A slice of abyss

Release builds of `79db17ff` and `c7b6bb37` took turns on 32 idle virtual cores of an AMD EPYC of family 25, with four jobs of eight cores side by side. A job had one layer of abyss with 16 routed experts,
4,096 words and two steps of 49,152 tokens. The figures are tokens a second in the second step, without its evaluation. Both programs had spare memory for kept values, which `79db17ff` lacks in the real plan.

| Program | By round | Over `79db17ff` |
|---|---|---|
| `79db17ff`, the mean of four jobs | 865; 948; 942 | 1 |
| The default, the mean of two | 1,108; 1,269; 1,184 | **1.28, 1.34, 1.26** |
| With `forward_factors = "int7"` too | 1,146; 1,401; 1,288 | 1.32, 1.48, 1.37 |
| With `rules = 0`. It ended last, and so had the machine to itself for part of that step. | 991; 1,049; 1,038 | 1.15, 1.11, 1.10 |

**So the aim of 1.4 in the worst round is missed.** The default also includes the cheaper checks of products. The real plan's memory was not timed.

## What they cost in loss

The limit is 0.3% more held-out loss than the same seed has with 7-bit backward products alone. `bench/arithmetic_study.py` trains with `trimtab run` and AdamW, and transformers scores each export in `f32`.
There were about four core-hours, so we tested whole bundles, and no rule by itself.

| Part | Start | Model | Steps × tokens |
|---|---|---|---|
| `wide` | Random weights | 2 layers of width 256, sequences of 512, top-2 of 8 experts and a shared one | 240 × 16,384 |
| `continued` | The end of `wide`'s first seed, with other batches | The same | 60 × 32,768 |
| `published` | SmolLM2-135M-Instruct | Its last MLP becomes a shared expert, beside two routed ones that start by adding nothing. Sequences of 1,024. | 30 × 2,048 |

The last column is what the job itself reported, on a smaller sample and with its own forward products. The errors are standard errors over seeds.

| Part | Arm | Seeds | Loss without it | Cost, % | As reported, % |
|---|---|---|---|---|---|
| `wide` | **All four rules** | 3 | 3.2307 | **-0.08 ± 0.10** | -0.11 ± 0.19 |
| `wide` | No long spans, but all forward products from 7 bits | 5 | 3.2251 | +0.05 ± 0.09 | +0.03 ± 0.10 |
| `continued` | **All four rules** | 3 | 3.0526 | **+0.001 ± 0.003** | -0.001 ± 0.004 |
| `published` | **All four rules** | 2 | 2.2739 | **-0.04 ± 0.02** | +0.07 in both |
| `published` | No long spans | 1 | 2.2738 | +0.015 | +0.11 |

No pair of the fourteen is above the limit. But errors from two or three seeds are themselves rough: with all four rules from random weights, a one-sided 95% bound is +0.21%.

**What this cannot resolve.**

- The runs are short: at most 4 million tokens, where the [long run](loss-of-cheaper-arithmetic.md) that showed a lag of 7 bits had 100 million. A cost that grows over thousands of steps, or with a large batch, would not show.
  `--parts long --arms sampled+back7 sampled+back7+activations+attention+gate_up+spans --seeds 1 2 3` would test that, in about 25 core-hours.
- Pairs from random weights differ by about 0.2% through chaos alone. Pairs from trained weights stay together, so their errors are small, but they have learned little in which to differ.
- Expert chunks had at most 128 rows, so only shared experts and MLPs had long spans along their tokens.
- The study had spans of 512, which are coarser than the 256 that jobs get. Its 7 bits also reached evaluations, which did not matter to the scores of exports.

## What a trained model's predictions lose

This is an emulation in PyTorch on SmolLM2-135M-Instruct, with 768 tokens, once. Every line has 7 bits in both backward products.

| Forward products of 7 bits | Divergence, millinats | Error of the median matrix's gradient |
|---|---|---|
| None | 0 | 5.2% |
| Gate and up | 3.5 | 12.2% |
| Gate and up, with spans of 512, kept bytes and attention's backward sums | 5.3 | 14.1% |
| Gate, up and attention's projections | 7.7 | 18.3% |
| All, with spans of 512 and the rest | 18.8 | 25.8% |

So gate and up from bytes would raise the held-out loss that a job reports, by 0.2% here and 0.1% in the study, which is what rule 16 was made to end. **An evaluation therefore keeps 16 bits for them,** and arranges those weights at each use.
That should about double the time of its experts (modelled), which is why jobs with small steps do not get the rule.

## Other choices

| Question | Answer |
|---|---|
| All forward products from 7 bits? | They passed from random weights, and would gain about 6% more (modelled). But a trained model's training loss would be 0.6% off, beyond our tolerance against transformers, and every long job becomes a trained one. `numerics.forward_factors` stays off. |
| 8 bits for gate and up? | With AVX2 they are only a tenth faster than 16. |
| Computing gate and up again from 7 bits, after a forward pass with 16? | It needs a third packed copy of the weights, and gate and up from bytes gain more. Not built. |
| How can integers in attention keep a later token from touching an earlier one? | A scale is shared along 128 keys. So the query's own span, and one that its document begins in, stay bfloat16. Folding a scale for each key into the probabilities would cover those too, but needs a new way to pack. |
| Why round hidden states after attention too? | The backward pass takes the shared experts' input from bfloat16. Without that rounding, values that it computed again would differ from kept ones, and what a host keeps would change the bits. |
| Spans of 256 or 512? | With VNNI on Ice Lake the kernel reaches 435, 517 and 566 GFLOP/s for 128, 256 and 512. On Zen 3 it reaches 230, 250 and 235, since a panel of 512 overflows a first-level cache of 32 KB. Zen 4 has the same size. |

## What went wrong

Four runs stalled for 13 minutes before we looked. The new packing copied leftovers into the padding of a matrix whose rows are no multiple of 16, so two arrangements of a router of 8 experts had different checksums.
No test of the engine had failed. Look at a run's first step before leaving it.
