# Sampling the head's backward pass

**The problem.** In a profile of ocean's widths the head took 26% of a host's processor time, and its kernel was at 80% of the multipliers' limit. Two of its three products multiply by the softmax's gradient,
in which nearly every value is tiny. Only less arithmetic could help.

## What to leave out

These are a prototype's figures, on 1,024 tokens of a small trained model and of SmolLM2-135M. Errors are those of the inputs' gradient.

| Option | Kept | Error | Verdict |
|---|---|---|---|
| Skip tiles of 128 × 256 whose probabilities are below 2^-12 | 42 and 47% | 8.2 and 1.0% | It is biased, so a larger batch does not help, and it keeps too much. |
| Skip tiles of 4 × 64 likewise | 18 and 13% | 15 and 3.2% | Biased. |
| Sample whole tiles | 25% | 7.5 and 1.1% | It needs words sorted by frequency, and still keeps a quarter. |
| **Sample about 256 entries a token** | 0.3 and 0.1% | 3.0 and 2.7% | Unbiased. |
| Sample about 1,024 entries | 0.8 and 0.2% | 1.3 and 1.0% | `numerics.head_samples = 1024` gives it. |

A sampled softmax would also save the forward product, but the loss would no longer be exact. We did not build it.

## How it is built

- **The sample is systematic.** Each of sixteen lanes adds up its chances from a random start. The prototype did that in floats, with a comparison and a subtraction in the chain from one vector to the next.
  As integers in which a certainty is 2^31, a word is drawn exactly when the sum's sign flips, and the chain is one addition. Too large a float converts to that very integer, so large probabilities need no case of their own.
- **The inputs' gradient goes by slabs** of 64 columns of 4,096 words, which fit the second-level cache. The weights' gradient goes by words, after a counting sort, and skips those that nobody drew.
- **Only the sample outlasts a band of tokens,** at 2.2 KB a token at most. Where a token chunk has several bands, the exact head keeps a whole gradient in `f32` meanwhile, which is 614 MB for 150,000 words of 1,024 values.
- **The z-loss scales the values, and not the chances.** Its factor may be large or negative, and the size of a sample would have no bound.
- **A vocabulary below 16 times the sample stays exact.** By counting cycles, the two passes cost the same at 1,750 words for a hidden size of 1,024, and at 3,400 for one of 64.

We considered sampling within the forward pass, against the running total, and thinning afterwards. No exponential would be stored. But a flat distribution then draws five times as many entries, and storing costs about 3% of ocean's head by our estimate. Not built.

## Faulty arithmetic

The forward product keeps its [checksum](checked-products.md). The sparse ones add floats, which have no exact checksum. So each sum is computed twice, from two reads of the entry and of the dense row, and the two are compared after the store.
A test makes each multiplication of a product wrong in turn, and all are caught. Drawing and sorting are covered only by [the cross-check](silent-data-corruption.md), like the softmax before them.

## What it gains by itself

`cargo bench -p trimtab-engine-native -- reef sampled` ran at once with the exact head on one thread of a busy Zen 5, three times. The weights are random, so every token draws a whole sample. These are the worst and the best ratios, with the checks on.

| Hidden size and words | The head, AVX-512 | All passes | The head, AVX2 | All passes |
|---|---|---|---|---|
| `reef`: 512 and 32,768 | 2.10 to 2.17 | 1.20 to 1.22 | 2.33 to 2.70 | 1.23 to 1.27 |
| `large`: 1,024 and 32,000, in two layers | 2.18 to 2.39 | 1.32 to 1.44 | 2.36 to 2.88 | 1.33 to 1.43 |
| `vocab-150k`: 64 and 150,000 | 1.76 to 1.83 | 1.71 to 1.77 | 2.09 to 2.14 | 2.00 to 2.05 |

The limit is about 3, since the forward product stays. In the narrowest model, storing and drawing from the exponentials take a third of the time. [The study of loss](loss-of-cheaper-arithmetic.md) has made sampling the default for larger models.

## What went wrong

The first build made `large`'s head only 1.8 times as fast. Without link-time optimisation, `zip` in the innermost loop had stayed a call, and all sums went through memory around it. An indexed loop took the sparse products from 10% of all passes to 4%.
