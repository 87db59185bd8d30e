# Second runs without copies, and why small jobs stay slower

**The problem.** No reference job may be slower than `79db17ff`, and [the checks of arithmetic](cost-of-the-checks.md) make tide, reef and ocean so. The checks must stay as strong as they are.

**The choice.** Every kernel still runs twice, through the same instructions and with its own addresses. Around those runs, most copies, comparisons and checksums are gone. No bit changes.

**That wins 4 to 5% of a step, and the aim is missed for all three jobs.** Small-batch tuning, which earlier changes had sped up, is well ahead.

## Whole jobs

Release builds of `79db17ff` and of this work took turns on 32 idle virtual cores of a Zen 3, with `bench/small_jobs.py`. The data was this repository's text. Each job had one digest in all rounds, and with `rules = 0` that of `79db17ff`.

| Tokens a second | `79db17ff` | Now | Ratio, by round |
|---|---|---|---|
| tide-8 | 143,366; 144,115; 146,572 | 106,949; 110,867; 112,830 | 0.75, 0.77, 0.77 |
| reef on one host, with 32,768 words | 3,652; 3,432; 3,422 | 2,756; 3,039; 2,909 | 0.75, 0.89, 0.85 |
| The same with `rules = 0` | 3,533; 3,506; 3,374 | 2,353; 2,704; 2,618 | 0.67, 0.77, 0.78 |
| ocean with 2 layers and 64 experts | 6,005; 6,547; 5,851 | 5,149; 5,382; 5,432 | 0.86, 0.82, 0.93 |
| The same with `rules = 0`, beside other jobs | 6,478; 6,885; 6,689 | 5,526; 5,696; 6,491 | 0.85, 0.83, 0.97 |
| Full tuning with 4,096 tokens a step | 852; 957; 869 | 2,118; 2,199; 2,188 | 2.49, 2.30, 2.52 |
| The same with LoRA of rank 8 | 1,707; 1,913; 1,872 | 2,521; 2,610; 2,596 | 1.48, 1.36, 1.39 |

A LoRA step's eight threads waited for 40 to 41% of their time, and now wait for 9 to 10%. That and tuning's gain come from [shared token chunks](../step/sharing-a-token-chunk.md) and [longer expert chunks](../step/long-expert-chunks.md), as far as we know, and not from this entry. transformers was not timed.

**[The cheaper rules](cheaper-formats.md) do gain 11 to 17% on reef,** once the evaluation is left out. Earlier rounds counted it, and rule 512 makes it dearer, which may be why they showed nothing. **On ocean they still show no gain.**
Its largest products, attention's projections forward and its scores at a head's width of 64, keep 16 bits under every rule. We did not test whether that is the whole reason.

With [the longer spans](longer-spans.md) too, at `f115d367`, the first four jobs ran again in the same way, and their digests agreed likewise.

| Tokens a second | `79db17ff` | `f115d367` | Ratio, by round |
|---|---|---|---|
| tide-8 | 144,324; 146,528; 135,906 | 106,823; 102,576; 107,828 | **0.74, 0.70, 0.79** |
| reef | 3,329; 3,056; 3,564 | 2,911; 2,854; 3,267 | **0.87, 0.93, 0.92** |
| The same with `rules = 0` | 3,362; 3,131; 3,576 | 2,594; 2,486; 2,982 | 0.77, 0.79, 0.83 |
| ocean's slice | 6,251; 5,687; 6,391 | 5,364; 5,290; 6,175 | **0.86, 0.93, 0.97** |

## What each change gains

These are samples after the first saved step, with both programs at once on four overloaded cores of an Ice Lake. The crates that compute had a release build's settings. reef had two layers and a part of its words.
Code that did not change took 2%, 6% and 0% fewer samples in the new program, so the totals overstate the gain by so much.

| Change | tide | reef | reef, AVX2 |
|---|---|---|---|
| **Rows go in bands that compare as they write.** Sixteen runs share one division, a token's sum stays in registers, and a tag is made or checked once. These figures include all checksums and the rest of dispatch. | 3,344 to 2,922 | 4,758 to 3,869 | 2,834 to 2,324 |
| **`rewrite_twice`:** the first run writes beside the matrix. These are activations, softmax, and the copies and comparisons that are gone. | 4,158 to 3,548 | 2,802 to 1,889 | 2,271 to 1,639 |
| **Sixteen rows of a norm share their square roots,** and RoPE checks fewer bounds. | 1,377 to 982 | 810 to 828 | 457 to 460 |
| **Saved matrices** have loops for narrow heads, and the head's exponentials are compared only once they are bfloat16. | 1,383 to 1,224 | 964 to 821 | 671 to 596 |
| **An expert's buffers only grow.** These are `memset` and `memmove`. | 1,173 to 1,008 | 2,286 to 1,770 | 1,526 to 1,433 |
| All of a step | 36,824 to 34,559 | 39,590 to 35,483 | 38,261 to 36,864 |

A tag that is computed wrongly now fails at its reader, so the step is refused without blame, where a second run had blamed the sender.

## Flipped bits

The method was [the earlier one](../../bugs/arithmetic/e11-e12-e13-unchecked-arithmetic.md): one bit of one vector register in each run, on three hosts with VNNI. The program had this entry's changes, and not the longer spans.
Of the runs, 100 had a width of 512, and so the cheaper rules.

| The thread was in | Flips | Wrong step saved | Step repeated, where we counted that |
|---|---|---|---|
| The integer kernel | 268 | 0 | 58 of 131 |
| Other vector arithmetic | 309 | 0 | 24 of 169 |

## What went wrong

- We expected the copies to be pure gain. But a copy had also taken the misses in the second-level cache, which the first run now takes, so the kernels grew by up to half of what the copies had cost.
- The first build gained less than it could. `at + 16 <= len` can overflow, so the compiler kept two tests in every turn of a loop, and their branches made it finish one sigmoid before it began the next. `fits` and `in_turn` are the answers. We did not time them apart.
- Counting vector instructions promised three times the gain. With both threads of a core busy, short loops are bound by their scalar instructions and their chains of dependent steps.
- The dev profile's two codegen units leave calls such as `as_flattened` in inner loops, which a release build does not have.

[Three more changes](second-runs-without-copies.patch) gave the same digests, but together gained under 0.5% of a step of tuning or ocean, in one run of each. Their tests were not run.
They round a gradient in bands (513 samples to 489, of 17,860), prefetch the rows of a working copy (154 to 119), and round two values to bfloat16 at once (153 to 139).

## What was not built

All gains here are modelled, from tide's profile. tide needs about 25% fewer samples with AVX2, and 35% with VNNI.

| Idea | Gain | Why not |
|---|---|---|
| Both runs in one loop, with two registers for each value | 10% | They would share addresses and counters, so a bit that flips in one of those would pass. |
| The backward pass's recomputation as the forward pass's second run, for sigmoids and attention's scores | 4% | A checksum must wait for each expert chunk, and evaluations and cross-checks have only one of the passes. |
| tide keeps gate and up values as bfloat16 | 3% | It changes bits. |
| 16-bit integers for a narrow head's attention | 3% | Likewise. |
| 7 bits in tide's backward pass | None | A packed value meets only 64 others, so packing bytes twice costs what their products save. |
| Packing a token's row once for all its experts, and decoding rows tile by tile | 2.5% and 4% of reef | The engine would have to take encoded rows. |

Even all of them together leave tide slower. What remains is a choice: either the second runs become a sample, or a model this narrow pays for them.
For reef and ocean with AVX2, the 16-bit kernel is 29% of reef's samples, so `logit_factors` and `forward_factors` are the largest steps left, if a study of loss allows them.

`bench/reference_jobs.py` has since replaced `small_jobs.py` and `abyss_slice.py`. Commit `4a595146` still has both.
