# Spans of 512, taken in slices

**The problem.** On 128 machines, computing took [2.1 times its limit](../step/where-the-time-goes.md#what-stands-in-the-way). On 32 Zen 5 machines the kernels of integers had 70% of the time in tasks, and ran at about 70% of the instructions' peak.

**The choice.** New wide jobs get rule 8192, `LongerSpans`: one scale for 512 values, with 7 bits and with 16. The kernel takes such a span in slices that fit a first-level cache of 32 KB. It also prefetches a whole panel of weights evenly.
**A layer's passes gain about 5%, and a slice of abyss still misses 1.4 times `79db17ff` in its worst round.** No other change that we tried gains over 1% without a cost in accuracy.

## Where a layer's time goes

This is one run of `cargo bench -p trimtab-engine-native -- abyss int7 sampled activations attention gate-up spans spare` before the changes, as a dev build on one hyperthread of a crowded Ice Lake. Expert chunks had 512 rows, and their values were kept.
A scratch clock timed each product, and ran a bare loop of `vpdpbusd` after every 2 ms of them, which gave 320 billion multiply-adds of bytes a second. A whole job of that layer had the same profile, with 3% more for its rows.

| For one token | Million multiply-adds | µs | Limit, µs | Of the peak |
|---|---|---|---|---|
| Gate and up, 7 bits | 63 | 300 | 197 | 65% |
| Down, 16 bits | 31 | 314 | 197 | 62% |
| Experts' input gradients, 7 bits | 94 | 471 | 295 | 58 to 66% |
| Experts' weight gradients | 94 | 480 | 295 | 53 to 64% |
| Attention's projections, 16 bits | 16 | 159 | 98 | 65% |
| Their input gradients; their weights', with spans of 128 | 16; 16 | 86; 96 | 49; 49 | 57%; 52% |
| Attention's three products of scores, and its forward sum, 16 bits | 21 | 244 | 135 | 58 to 64% |
| Its three backward sums, with spans of 128 | 16 | 121 | 50 | 40 to 45% |
| Packing, softmax, activations, sums and copies, with their second runs | | About 750 | | |
| **The layer** | | **3,020** | **1,365** | **45%** |

**We expected the kernels to wait for memory, and they hardly do.** With all factors in the cache they reached 69 to 71% in a minute in which the layer's products had 64 to 69%. With spans of 256, the innermost loop had 72% of the kernel's samples.
Starting, scaling twice and weighing the sums had 21%, and prefetching 6%. The checks of each piece and the outer loops added a twentieth. Most of that is paid once for each span.

## What each change gains

The variants took turns of 15 ms on one core, and began each call of the engine together. Four such groups ran for each comparison, on an otherwise idle machine with 32 virtual Zen 3 cores and AVX2. The figures are speeds against the program before, in two rounds, and identical code differed by up to 1%.
They are dev builds, with sequences of 1,024 and no shared experts. **No Zen 4 or 5 was timed.**

| 384 rows in an expert chunk | Attention forward | Experts forward | Experts backward | Attention backward |
|---|---|---|---|---|
| Slices alone, with spans of 256 | 1.01, 0.99 | 0.98, 0.99 | 0.98, 0.98 | 0.98, 0.99 |
| **With spans of 512** | 1.07, 1.05 | 1.06, 1.06 | 1.04, 1.04 | 0.99, 1.00 |
| **And the new prefetching** | 1.06, 1.05 | 1.05, 1.06 | 1.05, 1.05 | 0.99, 0.99 |

| Experts forward, as in a causal piece | 96 rows | 48 rows |
|---|---|---|
| Spans of 512 | 1.08, 1.08 | 1.05, 1.06 |
| With a share of the next panel before each row of tiles | 1.09, 1.10 | 1.07, 1.08 |
| **With a line in each turn of the innermost loop** | 1.10, 1.11 | 1.12, 1.13 |

On the crowded Ice Lake, with VNNI and 384 rows, the finished code gave 1.05, 1.09, 1.05 and 0.99 in one run, where identical code differed by up to 3%. Jobs without the rule were level or up to 2% slower there.

Rounding a gradient into its sums now goes in bands, so that the second run finds them in the first-level cache. That loop fell from 3.1 to 2.6% of a profile on the Ice Lake, with both programs on one core.

[Spans of 512 had lost](one-checksum-and-long-spans.md#long-spans) on a Zen 3, since one panel filled its first-level cache. Now the sums of the first 64 words wait as integers, which costs a store and a load, and the checksum covers them. Without slices the experts' backward pass is 3% slower there.
A span of 16 bits is scaled by its whole length, so no sum can overflow. That costs one bit of about twelve, and no third format is needed.

## A slice of abyss

Release builds ran side by side with `bench/abyss_slice.py`, on eight virtual Zen 3 cores each, and moved to other cores in each round. The new one also had [the second runs without copies](second-runs-without-copies.md).
The figures are tokens a second from the first saved step to the second. Each variant had one digest in all rounds, and with `rules = 0` that of `79db17ff`.

| Program | By round | Over `79db17ff` |
|---|---|---|
| `79db17ff` | 1,063; 1,357; 1,465 | 1 |
| **The default** | 1,176; 1,699; 2,078 | **1.11, 1.25, 1.42** |
| Without this rule | 1,154; 1,752; 1,873 | 1.09, 1.29, 1.28 |
| With `rules = 0` | 968; 1,321; 1,300 | 0.91, 0.97, 0.89 |

**The aim is missed, and these rounds cannot resolve the rule's 5%.** The machine was shared: its virtual cores waited for their host for 150, 14 and 0 s in the three rounds, and one variant's speed varied by up to 77%.
Variants on different cores do not share such noise, so running them side by side was a worse method than we expected. An earlier comparison of the program before both changes, in turns, gave 1.23 to 1.43.
Both programs had memory for kept values, which `79db17ff` lacks in the real plan.

## What it costs in loss

`bench/arithmetic_study.py` compared all five rules with 7-bit backward products alone, so the figures include what [the earlier four](cheaper-formats.md#what-they-cost-in-loss) cost. That study had had spans of 512 for bytes too. The limit is 0.3%.

| Part | Start | Cost by seed, % | Mean |
|---|---|---|---|
| `wide` | Random weights | -0.26, -0.38, +0.52, +0.11, +0.10, +0.02 | **+0.02 ± 0.13** |
| `published` | SmolLM2-135M-Instruct | -0.04, -0.06 | **-0.05** |

Both means pass. One pair from random weights is above the limit, and we added the last three seeds after seeing it. Those pairs drift apart by chance, and a one-sided 95% bound on their mean is +0.28%.
The trained model's training loss was not raised: over the first seed's 30 steps it was 0.14% lower. `bench/records/longer-spans.jsonl` has the runs. The second seed's baseline of `published` is the earlier study's, since the first seed's came out the same again.

These runs are as short as the earlier ones, and have the same blind spots. `wide` has a width of 256, so only its 16-bit spans and its shared experts' weight gradients differ by this rule. Its corpus had 12 files of code in place of 20.

## What gained nothing

| Attempt | Result |
|---|---|
| Weights' gradients column by column, so that the larger factor stays in the cache; blocks of 256 × 256, or 64 × 512 | Within 1%, or up to 2% slower, on both processors |
| 512 rows, or twice the depth, in the second-level cache | Within 1% |
| Prefetching the results always, or never | Within 1%, and 1 to 2% slower |
| Addresses without an index while scaling, which should save Intel a quarter of those operations | Within the noise |
| A line in each turn of the loop for all products | Zen 3 gains under 1%. The Ice Lake loses 2 to 3%, since its other hyperthread takes half of the issue slots. So only products of up to 96 rows do that, in a copy of the kernel. |

That branch in the innermost loop also made the compiler keep seven addresses in memory, even where it was never taken.

## What was not built

| Idea | Gain (modelled) | Why not |
|---|---|---|
| Down and attention's projections from 7 bits | 8%, and `numerics.forward_factors` has [measured 3 to 10%](cheaper-formats.md#a-slice-of-abyss) | The error of a trained model's median gradient grows from 14 to 26%. That is 4.7% more variance, which takes back over half of the gain wherever noise limits training. No short study can show that. Its training loss would also be 0.6% off. |
| Spans of 512 for the gradients of attention's weights | 1% | It needs tiles of 512 tokens, of 5 MB for each factor. |
| Attention's backward pass in one go, with FlashAttention's means | 1% | It needs a rule, and a study of its own. |
| Rotating in 16-bit integers, which a checksum could cover in place of a second run | 2 to 3% | It is a new format, with two roundings. It is the largest that is left. |
| Spans of 1,024 | 1% | They are coarser, and the experts' tiles would leave the cache. |

## The build

We set out to shorten the 273 s that `trimtab-numerics` took to compile. That figure was from before [its kernels were split](one-checksum-and-long-spans.md#the-build). It now takes 32 s alone, and 48 s of a whole build of 286, whose critical path is `trimtab-host` and `trimtab-train`.
Over half of its time goes to the portable kernels, which are compiled with and without fused multiply-adds. Nothing was changed.

## What went wrong

A job with `numerics.forward_factors = "int7"`, 8 bits backward and long spans cut its experts' width within a forward span, and panicked. Only a fork or a named `rules` could ask for that, but the new rule would have brought it to any such fork with 8 bits.
The width now goes in chunks of the longer span.

Causal pieces were multiples of 256 tokens, so a span of the shared experts' weight gradients could lie in two. Their test caught that. Under the rule they are multiples of 512, and abyss can still have eight.

`bench/reference_jobs.py` has since replaced `small_jobs.py` and `abyss_slice.py`. Commit `4a595146` still has both.
