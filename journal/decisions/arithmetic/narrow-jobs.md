# Narrow jobs on a Zen 5

**The problem.** [The second runs](second-runs-without-copies.md) leave tide, reef and ocean slower than `79db17ff`. They had been tuned on Ice Lake and Zen 3, so we looked for time that only a Zen 5 would show. The checks had to stay as strong, and the bits the same.

**The choice.** `Matrix::shaped` also pads rows of 128 values, and a comparison of two runs ends in one instruction. **That wins 1 to 2% of the passes, and the aim is still missed.** Nothing else that we tried gained enough to keep.

## Where the time goes

These are samples in steady steps of whole jobs, with a dev build of `4a595146` on four crowded hyperthreads. reef and ocean had two layers and one, and at most 8,192 words.

| Share, % | tide | reef | ocean |
|---|---|---|---|
| The kernels of integers | 28 | 33 | 36 |
| Packing their factors, twice | 11 | 13 | 8 |
| Their factors' sums and audits, and the outer loops | 5 | 4 | 3 |
| Products of floats, twice | 4 | Under 1 | Under 1 |
| The sampled head's sparse products, twice | | 4 | 8 |

No other function has 4%. So even free packing would not bring tide back.

## What each change gains

Two builds of `benches/passes.rs` ran at once on one hyperthread, and two such pairs on different cores. They had the release profile with eight codegen units. The figures are processor time over that of the build before, for each pair.

| Change | tide | reef | Kept |
|---|---|---|---|
| **Rows of 128 values are padded,** with `vptestmd` for the comparison | 0.99, 0.98 | 0.98, 0.98 | Yes |
| Rows of 64 too | 0.99, 0.99 | 1.00, 0.99 | No. It is no better. |
| [Each run prefetches half of the next strip or band](narrow-jobs-prefetch.patch), and lines that lie 4 KiB apart are read before either is written | 1.01, 1.01 | 0.99, 1.01 | No |
| [Two or four chains of squares side by side](narrow-jobs-chains.patch), and a row's rotation step by step | 1.00, 1.00 | 0.99, 1.00 | No |
| [The first run only stores, and the second only compares](narrow-jobs-one-store.patch) | 0.98, 0.99 | 1.00, 0.99 | No |

The second and third rows include `vptestmd`, and are against the build without either change. That instruction was not timed by itself.

**The padding** helps since a strip of a right factor takes 32 values from each of 128 rows. With rows 512 bytes apart, its 256 lines fall into 16 sets of the first-level cache, which have 12 ways each. That packer became 12 and 20% faster for tide.

**One store** makes the packers of 16 bits 10 and 19% faster, and could be as strong a check. The patch is good for timing only: several kernels read what they have just written, and leave it uncompared, so each of about 25 uses would need a review and the flipped bits a new run. That was too much risk for 1.5% of tide's passes.

## Wrong guesses

The profile put a third of the packers' samples on their first loads, and many others on chains of multiply-adds. We took those for waits that could be filled. But both threads of a core are busy here, and the other thread had filled them already.
Packing bytes takes about 17 instructions for each vector and run, and we estimate 4 cycles of a core, which is its limit of four vector instructions a cycle. Only fewer instructions can help, and we found no way to drop more than one of them.

## Whole jobs

With this and [the tuning of the kernels](tuning-on-zen-5.md), three rounds on an idle Zen 3 gave tide 0.80, 0.85 and 0.85 times `79db17ff`, reef 0.95, 0.87 and 0.96, and ocean's slice 1.00, 0.97 and 1.02. [The manual](../../../docs/reference/performance.md) has the method.
A trial round before that tuning gave 0.79, 0.77 and 0.82, on a machine whose cores waited longer for their host. These rounds cannot resolve this entry's share, and no idle Zen 5 was timed.
