# Waiting for memory, and what tide has lost

> This entry measures `fbd7cd43`, which had no second runs. Its changes were taken out, and then restored, except for decoding tile by tile, reading kept values where they lie, and the bfloat16 kernel's own prefetch.
> [A later entry](cost-of-the-checks.md) has what they gain now.

**The problem.** [reef gained less than the aim of 1.4 times, and tide had become slower](around-the-kernels.md). Products were 54% of reef's profile, and no other function had over 4%. Most samples of the short loops lay on a load from memory.

**The choice.** Products fetch what the next short loop will need, and rows and updates go in pieces that stay in the cache. No bit changes. reef gains 3 to 8%. **tide gains only 0.5 to 3.7%, and still takes 7 to 15% more processor time than `14289529`.**

All figures are from release builds on hyperthreads of an overloaded Zen 5, where runs in turns differed by a third. So unless we say otherwise, the programs ran at once on one core, and we compared their processor time.
That still varies by about 2%, and each program empties the other's caches. The changes went into five builds, so most gains are known by a function's samples and not by a build of their own.

## The floor

| reef | Million multiply-adds a token | A bare loop on a whole core, GFLOP/s | µs a token |
|---|---|---|---|
| 16 bits | 45 | 578 | 156 |
| 7 bits | 42 | twice that | 73 |
| bfloat16 | 9 | 435, taken from `vpdpwssd` | 41 |

That is 270 µs on a core, or 540 on each of its two threads. The whole job, with saving and checks, took 680 to 930 µs on a hyperthread, by how busy the machine was.

## What each change gains

Shares are of the whole profile.

| Change | By itself |
|---|---|
| **`prefetch_during_products`.** A thread lists what it will soon read, and each tile of any product fetches 512 bytes of that. It serves the gradient sums, kept gate and up values, attention's activations and the head's exponentials. | Switched off in one build, reef's passes took 1.2, 1.5, 4.4 and 7.0% longer, the last two mostly in a part that varies with page faults. tide took 1% longer. Adding to the sums has 33 to 54% fewer samples, but some of the wait moves into the products. |
| **Kept values are read where they lie.** | The copy was 0.7% of reef. |
| **Four exponentials go side by side,** since one is a chain of fifty cycles. | Up to 28% of the head's softmax and 20% of attention's, which is 0.5% of reef. The experts' sigmoids gained 0 to 15%. |
| **An expert's rows are decoded tile by tile,** by whichever thread computes the tile. A chunk's took 2 MB as `f32` in reef, and up to 16 MB in abyss. | The functions for rows fell from about 4.7 to 3.6% of tide. In reef they did not fall, since they wait for the encoded rows. |
| **Sums over a panel's columns** no longer copy an array of vectors for each word. | 5 to 8% of packing a right factor of 16 bits, and 14 to 21% with bytes. |
| **The sparse product** keeps its sums in registers, and checks bounds once. | With the sums to fetch it had become 6 to 8% slower, and is now 6% faster. |
| **The bfloat16 kernel prefetches its next tile of sums,** and attention its next block of keys. | 9% of that kernel with sequences of 4,096. |
| **AdamW's two updates go in runs of 8,192 parameters,** and are compared by their checksums. A whole second copy of an ocean expert was 9 MB. | The optimizer takes 17, 23 and 23% less, and 15% on AVX2. It was 14% of ocean with 512 rows for each expert. |

Before the last change, one layer of reef took 5.8, 4.6 and 8.2% less in all, and on AVX2 2.8, 5.8 and 4.0%.

## What gave nothing

| Attempt | Result |
|---|---|
| Winograd's form for ten of a tile's sixteen sums, and not eight | A bare loop rose from 578 to 613 GFLOP/s, and the kernel's benchmark by 4 to 8%. Jobs on shared cores gained nothing. A flipped bit of a left factor then also escaped the checksum in its test, so we took it out. |
| Tiles of 8 × 2, 5 × 4 or 6 × 3 vectors, and other orders of instructions | Within 2% of that loop, or slower. No other tile was faster on AVX2. |
| Keeping tide's gate and up values | Its experts took 13% longer. |
| Fetching the next tile's encoded rows during products | tide's decoding lost 76 samples, and its kernel gained 224. |
| Finding the scales of sixteen runs of a row before rounding them | A third slower for tide's two runs, and no faster for reef. |
| Copying, hashing and comparing an update in runs, around updates of the whole chunk | The wait moved into the updates. |
| For tide: padding rows of 128 values, huge pages, or more microbatches in flight | Within the noise. |

## Why tide is still slower

`14289529` has no [checked products](checked-products.md), and tide gets none of the cheaper arithmetic that pays for them in larger models. In one profile it had 15,100 samples against 13,900.

| Where | More samples |
|---|---|
| The kernel. At a depth of 64, the checksum and the second scaling add five instructions to 43. | 380 |
| Packing, which sums each panel | 450 |
| Spread over the dense layers | 370 |

The last part is probably because each phase now covers a whole token chunk, so that threads can share it, where a sequence used to go through a layer while it was in the cache. Going by sequences again was not built, and could win back at most a third of the loss.
We did not weaken the check for the rest.

## Whole jobs

These are ratios to `14289529` in turns, on one host of 8 threads with 32,768 tokens a step, with every step checked and saved to memory. Other work took some of the cores in the last two rows, and their third rounds ran out of time.

| Job | By the clock | By processor time |
|---|---|---|
| reef, before the change to the update | 1.39, 1.44, 1.48 | 1.45, 1.45, 1.50 |
| reef on AVX2 | 1.29, 1.11 | 1.39, 1.41 |
| 3 layers, hidden 768, top-4 of 24 experts of width 448, sequences of 2,048 | 1.47, 1.69 | 1.33, 1.80 |

## abyss

We profiled one layer with 8 experts, recomputed activations and 16,384 tokens a step on four threads. The three kernels took 64%, and the update, its hashes and page faults much of the rest.
Attention's bfloat16 products were 10%, and a fifth of their samples waited for the keys' gradients. The changes took 7% off its dense layers on one thread. No lock or wait of the shared loops was among the 26 largest functions, which reach down to 0.3%.
Eight threads on one token chunk were not profiled.
