# What the checks of arithmetic cost, and what came back

**The problem.** [The second runs](../../bugs/arithmetic/e11-e12-e13-unchecked-arithmetic.md) and [the second checksum](../../bugs/arithmetic/e13-errors-that-cancel.md) came after `79db17ff`, and no reference job may be slower than that release.

**The choice.** The same checks go through memory less often, and most of [the work of `fbd7cd43`](waiting-for-memory.md) is back. No bit changes. That wins back a fifth to a third of the loss.
**Every job below is still much slower than `79db17ff`, so the aim is missed.** [A later entry](one-checksum-and-long-spans.md) wins back some more.

## Whole jobs

Dev builds of all three programs ran at once on one hyperthread of an overloaded Zen 5, with equal digests. The figures are samples in user space over a whole job, divided by those of `79db17ff`.
The programs empty each other's caches, and the fastest ends first, so the ratios are rough. The first round was run before the changes existed, and abyss had no third.

| Widths of | Before, by round | After, by round |
|---|---|---|
| tide | 1.94, 1.86, 1.65 | 1.60, 1.42 |
| reef, with two layers | 1.54, 1.52, 1.61 | 1.40, 1.47 |
| ocean, with one layer and 16 experts | 1.53, 1.36, 1.33 | 1.29, 1.23 |
| abyss: one layer, 6 routed and 2 shared experts, top-4, one step of 8,192 tokens | 1.31, 1.41 | 1.30 |

Our first attempt with release builds on idle cores failed, since our limit of 120 s ended all three runs of the new program and one of the old.
The old one's other two took 115 s, most of it for a larger slice of abyss.

## Release builds on idle cores

`79db17ff` and `6dcae936` took turns on 32 idle cores of an AMD EPYC of family 25. Four jobs ran side by side with `trimtab run`, each on eight cores, with 4,096 words and `eval.tokens = 8192`.
The figures are tokens a second from the first saved step to the last. Every job had one digest in all six runs.

| Job | `79db17ff` | `6dcae936` | Ratio, by round |
|---|---|---|---|
| tide: eight hosts of one thread, 20 steps | 100,317; 96,761; 101,449 | 73,269; 76,386; 69,420 | 0.73, 0.79, 0.68 |
| reef: one host, 8 steps of 32,768 tokens | 4,087; 4,112; 4,299 | 3,100; 3,292; 3,020 | 0.76, 0.80, 0.70 |
| ocean with 2 layers and 64 experts, likewise | 6,564; 6,417; 7,081 | 5,161; 5,925; 5,028 | 0.79, 0.92, 0.71 |
| One layer of abyss with 16 routed experts, 3 steps of 24,576 | 1,360; 1,367; 1,368 | 1,094; 1,123; 1,023 | 0.80, 0.82, 0.75 |

Twice the speed of `79db17ff` therefore needs 2.5 times that of this commit. The two builds took 238 and 231 s.

## What each change gains

All went into one build, so each gain is known by its functions' samples, before and after, in the second round.

| Change | tide, of 19,733 | ocean, of 15,554 | abyss, of 48,638 |
|---|---|---|---|
| **A checksum's lanes stay in registers.** An iterator's constructor was called for every 256 bytes. These figures include the two checksums that the next change drops. | 2,107 to 750 | 774 to 320 | 1,118 to 422 |
| **An update runs on a copy, and all bits are compared.** It had two copies and two checksums. The new loops are inlined in several places, so we could not count them all. | 765 to over 240 | 436 to over 350 | 1,234 to over 1,130 |
| **One pass adds up a factor for both checks,** right after a panel's last use. Two passes came after the product, when a deep factor had left the cache. | 924 to 693 | 862 to 535 | 4,804 to 2,395 |
| **Only one run of packing adds up the panels,** since every product does that again. With one permutation for a right factor's words. | 1,955 to 1,847 | Within the noise | Within the noise |
| **Rows go in bands, and their tag is vectorised.** Both kinds of decoding, and encoding. | 1,097 to 773 | Not counted | Not counted |
| **Four exponentials side by side,** as seen in the experts' backward activation | 522 to 432 | Not counted | Not counted |
| **The sparse product's sums in registers** | None | 1,104 to 994 | 1,135 to 1,133 |
| **Products prefetch,** as seen in adding to the gradient sums | 179 to 156 | 532 to 511 | 1,902 to 1,589 |
| The same, as seen in the three kernels | 5,209 to 5,264 | 6,502 to 6,744 | 28,450 to 28,304 |

So the prefetches gained nothing for tide and ocean here, and may have lost. Three programs on one core are their worst case, and they should be timed alone on idle cores.
**AdamW's updates in runs** were not measured by themselves, since these jobs have too few weights for their tokens. Unlike in `fbd7cd43`, the two results are compared bit by bit, and not by a checksum.

## What was not built

| Idea | Why not |
|---|---|
| Storing the weighted sums with a packed factor | It would save most of the remaining pass, but adds 3 to 6% to packed weights, which running jobs have not been given. |
| Relying on the two checksums for a bit that flips in a factor | They miss it with a tiny chance, where today's check never does. |
| A vector type that does every operation twice | Scalars, constants and addresses would be shared by both results, and the payloads of NaNs could differ. |
| Decoding an expert's rows tile by tile, reading kept values where they lie, and prefetching the bfloat16 kernel's next sums | Time ran out for the first, which is about 1% of a job. The other two save a wait that a check's copy now takes anyway. |

## What remains, and its floor

| Share of user time now | tide | ocean | abyss |
|---|---|---|---|
| The integer kernels | 27% | 38% | 54% |
| Their pass over the factors | 4% | 4% | 5% |
| The bfloat16 kernel, twice | 4% | 8% | 9% |
| Packing integers, twice | 11% | 4% | 2% |
| Checksums of second runs and of what waits | 4% | 2% | 1% |

At tide's widths over a third of `79db17ff`'s time was in loops that now run twice. Even with free comparisons it would thus take about 1.35 times as long, and abyss, where that share is an eighth, about 1.15 times (both modelled).
So tuning cannot reach the aim while all rounding is done twice on the same host. The arithmetic itself must get cheaper, or the second runs must become a sample.

The pass over the factors takes about 8 instructions for each vector of 16-bit words, which is 7% of a product with 128 rows and columns, and we measure 10% in abyss. `vpdpwssd` could nearly halve those instructions.
Compiling `trimtab-numerics` took over four minutes of processor time here, mostly in LLVM's promotion of memory to registers. We did not find out which function that is, or time the crate alone before these changes.
