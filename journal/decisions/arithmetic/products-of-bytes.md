# Backward products of bytes

**Problem.** Products with weights were 63% of an ocean step, and [the 16-bit kernel](integer-products.md) was at 80% of the multipliers' limit. Only narrower factors could give much.

**Choice.** With `numerics.backward_factors = "int7"`, both backward products of attention's projections, the MLPs and the experts take rotated factors of 7 bits. `"int8"` is built too, and gains less.
The router, the head and Muon keep 16 bits, and so do [the forward products](forward-products-of-bytes.md). [The study of loss](loss-of-cheaper-arithmetic.md) has made it the default for larger models.

All timings are from a Zen 5 that was overloaded with other work, and AVX2 was forced there. **No other processor was timed.**

## The limit

For 32 multiply-adds, AVX2 needs four instructions with 16 bits, three with 8 and two with 7. So the limits are 1.33 and 2 times.
With VNNI, bytes double what an instruction does. But the 16-bit kernel also has Winograd's form for half of its rows, and only 7 bits leave room for that form's sums. So the limits are 1.5 and 2 times.
Scaling a span's sums twice, and their checksum, cost as much as before. They are a tenth of the 16-bit kernel, which turns 2 into 1.82.

These are GFLOP/s from `cargo bench -p trimtab-numerics`, with checksums.

| Rows × depth × columns | AVX-512: 16 bits | 8 | 7 | AVX2: 16 bits | 8 | 7 |
|---|---|---|---|---|---|---|
| 128 × 1,024 × 1,024 | 462 | 685 | **848** | 170 | 189 | **292** |
| 128 × 1,024 × 128 | 490 | 706 | **884** | 183 | 199 | **309** |
| 128 × 128 × 1,024 | 493 | 705 | **885** | 179 | 194 | **303** |
| ns to pack 1,000 values of a left factor | 102 | 147 | 152 | 110 | 197 | 201 |
| Of a right factor | 113 | 131 | 141 | 114 | 198 | 204 |

The portable path multiplies bytes as 16-bit integers, and takes a fifth longer with them.

## The formats

| Question | Answer |
|---|---|
| 8 bits or 7? | A product is about 1.2% off with 8, and 1.9% with 7. `vpmaddubsw` saturates with full bytes, so the 8-bit format limits pairs of magnitudes in half of a span. A prototype with `vpsignb` instead was slower than 16 bits on AVX2. |
| Rotation or stochastic rounding? | Rotation. In an emulation on SmolLM2-135M, it left a quarter of the noise in the inputs' gradient and a twelfth in the weights', against stochastic rounding. Stochastic rounding on top only added error. Fixed signs need no seed, and tiles can be packed in any order. |
| Which 32 values are rotated together? | Those 1, 8, 16, 32 and 64 apart. Three of the five levels then need no shuffle, and four on AVX2, and nothing is transposed. |
| Why not all 128? | With 7 bits a span's length already sets the scale once a large value is spread over 32. |
| Short spans? | A last span of at most 64 values keeps 16 bits, which fill the same block in the same time. So a narrow model pays for no padding. |
| Spans of 256? | They would halve the scaling, for about 9% of these products. They would also double every tile of tokens. Not built. |

## What it gains by itself

These are µs a token from `cargo bench -p trimtab-engine-native`, in one run with the variants on one core at once.

| | 16 bits | 8 | 7 | Sampled head | That with 7 bits |
|---|---|---|---|---|---|
| tide, all passes | 11.1 | 10.7 | 10.5 | | |
| tide, AVX2 | 21.6 | 21.6 | 20.1 | | |
| reef, experts backward | 206 | 172 | 158 | | |
| reef, layers backward | 208 | 181 | 173 | | |
| reef, all passes | 871 | 819 | 796 | 740 | 655 |
| reef, AVX2 | 2,152 | 2,099 | 1,903 | 1,707 | 1,471 |
| `large`, all passes | 1,196 | 1,038 | 1,001 | 850 | 732 |
| `large`, AVX2 | 2,739 | 2,652 | 2,456 | 1,891 | 1,653 |

The backward passes gain far less than the kernel. Attention's scores are still bfloat16, and an expert computes its gate and up values again, with 16 bits.
By its multiply-adds that is 7% of reef's passes. Keeping them as `f32` would cost 64 KB a token, nearly doubling the activations, and writing and reading those would take back a third of the gain. We did not build it.

## Whole steps

These compare 7 bits and a sampled head with the previous release, on two hosts, with saving and checks on. Each figure is one round's ratio of the seconds of steps 2 and 3.
**They miss the aim of 1.4 times in the worst round.** The new program was a dev build, in which calls that were not inlined took 5% of reef, and the old one a release build. The steps were small, so saving weighed more than in the real jobs.

| Job | Threads, and tokens a step | Speed |
|---|---|---|
| ocean with two layers and 64 experts | 8 and 32,768 | 1.37, 1.35, 1.28 |
| reef | 8 and 32,768 | 0.95, 0.98, 1.12 |
| That ocean on AVX2, after [the change to loading](arranging-weights.md) | 2 and 16,384 | 1.31 |
| reef on AVX2, likewise | 2 and 16,384 | 1.43 |
| reef on AVX-512, likewise, with the same digest | 2 and 16,384 | 1.25, 0.82, 1.02 |
| Likewise a shape on which nothing was tuned: 3 layers, hidden 768, top-4 of 24 experts of width 448, sequences of 2,048 | 8 and 32,768 | 1.08, 1.30, 1.35 |

In a profile of such a reef job of three steps, the 16-bit kernel took 22%, that of bytes 9% and the operating system 16%. So further gains must come mostly from outside the products.

## What went wrong

- **The crate took 14 processor-minutes to build with its tests.** The portable kernels were two thirds of a later build: unrolled by hand, they are thousands of loops over 16 lanes. They are no longer unrolled.
- The first portable product of bytes ran at 7 GFLOP/s. It reaches 47 with the 16-bit instructions, by leaving each signed byte in the high half and dividing the sum by 256.
- **Without link-time optimisation, small functions of the standard library are not always inlined.** One `as_flattened_mut` put every sum in memory, and made 7 bits no faster than 8. One `from_fn` made packing a 16-bit left factor take 1,900 ns in place of 100, and one `map` kept the initial weights' draws scalar.
  The second would explain [the build that was once 20% slower](checked-products.md#what-it-costs-in-a-release-build), but we could not examine that build. `objdump` finds them all: a kernel should call nothing.
- The prototype's signs gathered up to 12 of 32 equal values in one place. They are now a quadratic form's, which gathers at most 8.

## The keys

A key that a saved job lacks must mean the old arithmetic for ever, since its fingerprint depends on that. So binding writes the defaults into each new job, and a job that goes on takes its earlier keys. Naming `numerics.factors`, in a job or a fork, turns off all that the job does not name.
