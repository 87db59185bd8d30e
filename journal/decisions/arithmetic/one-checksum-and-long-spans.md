# One checksum for each piece, second runs without copies, and long spans

**The problem.** [The checks against faulty processors](cost-of-the-checks.md) left every job at 0.7 to 0.9 of `79db17ff`, and the products ran at 60 to 80% of their peaks. `trimtab-numerics` also took minutes to compile, and every build waited for it.

**The choice.** A factor stores weighted sums, and a product checks each piece against them. Second runs compare as they write. No bit changes, and a packed factor is as large as before.
Seven bits can also share one scale among 256 or 512 values, which is a new format.

**That wins back 6 to 9% of the passes' time, and the aim is still missed.** With the same bits they take 1.13 to 1.42 times as long as in `79db17ff`. What is left is nearly all the second runs themselves.

## What it gains

These are processor times of the engine's passes on a Zen 3 with AVX2, divided by those of `79db17ff`, in three runs. All variants were release builds of `benches/passes.rs` with fixed work, and ran at once on one core of an idle machine.
reef had 4,096 words, and abyss one layer and as many words. Both had a sampled head and 7 bits backward. Routing, rows and saving are not in them.

| | tide | reef | abyss |
|---|---|---|---|
| Before (`67ca4c03`) | 1.54, 1.54, 1.54 | 1.40, 1.42, 1.43 | 1.25, 1.24, 1.23 |
| One checksum, and second runs without copies | 1.47, 1.46, 1.46 | 1.36, 1.39, 1.39 | Not run |
| **Also whole tiles, the order for bytes, and prefetching** | **1.42, 1.42, 1.42** | **1.31, 1.33, 1.34** | **1.16, 1.13, 1.13** |
| The same in a scratch build without second runs | 1.09, 1.08, 1.08 | 1.05, 1.04, 1.04 | 1.01, 1.01, 1.01 |

That scratch build kept what `79db17ff` already did twice, the products' checksums and those of what waits. So the second runs take 24% of tide's passes, 20 to 22% of reef's and 10 to 13% of abyss's.
By a profile with AVX2 on Ice Lake, over a third of that in reef is attention's products of floats. Smaller bands for the loops that work in place gained under 1%, and were not kept.

## The check of a product of integers

It had a plain checksum, whose sums were stored with the factors, and a weighted one, for which every product added up both factors again.

| Option | Verdict |
|---|---|
| Store both kinds of sums | Packed weights would grow by 3 to 6%, which running jobs have not been given. |
| **Store the weighted sums in place of the plain ones** | Bytes need a second row for them. They got it from the offsets, of which only AMD's path needs two kinds, and those two fit one word. |
| A row of checksums, as in Huang and Abraham's scheme | It needs no sums of the right factor, but then cannot see a bit that flips there. Not built. |
| Fletcher's two running sums as the rows' weights | They need no multiplication. But the weights of four neighbouring rows then add up to a multiple of eight, so one wrong offset could pass in its top three bits. Not built. |
| **Weigh the rows in the tile, and the columns once for each piece** | One multiplication and one addition for each vector of sums, where it had 1.25 and 2.25. |
| Rely on the checksum for a bit that flips in a factor | In Winograd's form the change depends on the data, and can be zero. |
| **Audit each panel modulo 2^16, or 2^8 for bytes** | The weighted total of its integers must equal that of its stored sums. Any one flipped bit fails that, and it takes one addition for each vector where the old pass took eight instructions. |

**What is stronger, and what is weaker.** One wrong sum, one wrong scaling and one flipped bit of a factor are always caught, as before. Each piece of 64 rows, 64 columns and one span now has its own checksum, so errors in two pieces never cancel. They could anywhere in a product before.
Within one piece there is one checksum where there were two. Arbitrary damage to several of its sums thus passes with a chance of 2^-32 and not 2^-64. Two equal errors in bit *b* pass with a chance of 2^(*b* - 31), as two opposite ones always could.
The likeliest source of equal errors was an offset in a register that several sums shared, so each sum now reads its own. All earlier tests of wrong arithmetic pass with their limits unchanged.

## Second runs

| Loop | Before | Now |
|---|---|---|
| Packing, saving and reading activations, and the norm's forward pass | The whole matrix twice, and a checksum after each run | A strip twice while it is in the first-level cache. Each store is compared with what it replaces (`overwrite_twice`). |
| Products of floats | The whole product twice, with a copy or two checksums | Each tile twice, by the same instructions, and compared in registers |
| Loops that work in place, such as softmax | A copy, two runs and a comparison | The same |

We also considered a second run of packing that stores nothing, and only makes the factor's sums. By counting instructions it saves a quarter of packing 16 bits and little with bytes, and an error would show only in a later product. It was not built.

**No cheaper check of a product of floats exists,** since the test demands that one wrong rounding be caught. Such products run at half their peak, 45 of 95 GFLOP/s on a Zen 3. Only a format of integers removes that.

## The kernel on a Zen 3

These are GFLOP/s of one thread of an otherwise idle EPYC with AVX2, for 128 rows times weights of 2,560 × 1,536 that come from memory. Each is the middle of three runs' medians.

| | 16 bits | 7 bits | Spans of 256 | Spans of 512 |
|---|---|---|---|---|
| A bare loop | 179 | 323 | | |
| Only the innermost loop, with its data in the cache | 157 | 286 | 284 | 268 |
| Without scaling the sums | 145 | 274 | 267 | 230 to 251 |
| **The whole checked kernel** | **131** | **230** | **227 to 247** | **228 to 235** |
| `79db17ff`, in another hour | 139 | 237 | | |

Scaling twice and weighing thus take 10% with 16 bits and 17% with 7. Preparing, checking and auditing a piece take 4 to 5%.

| Attempt | Result |
|---|---|
| **Both multiplications of bytes before their additions, one word at a time** | The bare loop rose from 297 to 323, and the kernel from 223 to 230. Six other orders, and a tile of six rows, were no better. |
| **Only whole tiles in the kernel** | Our first build spent 110 scalar instructions on each tile of about 1,000, and was 6 to 10% slower than `79db17ff`'s on Ice Lake with AVX2. |
| **Prefetch both factors of the next piece, with their scales** | The three kernels took 1 to 3% fewer samples in abyss on Ice Lake, and the outer loops 30% fewer. Without any prefetch the Zen 3 loses 12 to 15%. |
| Unroll a whole block | Up to 4% slower alone, and about 10% slower with both threads of each core busy. |
| Unroll one or two words, go down before across, keep four times the depth in the cache, or prefetch the next rows | Within 3%, or slower. |
| One chain of `vrangeps` for a block's largest magnitude | Its latency was 22% of packing a right factor. It is now a tree. |
| Prefetch a packer's next strip in a loop of its own | 12 to 23% slower, since the compiler kept 32 addresses in memory. |
| One level of Strassen's method on 16 bits | By counting instructions it gains 9% on AVX2. Together with Winograd's form it could overflow. Not built. |

## Long spans

`Rounding::Int7By256` and `Int7By512` give a span the largest of the scales that its blocks of 128 would have had. Every block so keeps the bounds that make its sums exact in 16 bits, which AVX2 needs. The layout is that of `Int7`.

| 128 × 1,024 × 128 in the cache, GFLOP/s | 128 | 256 | 512 |
|---|---|---|---|
| Ice Lake, VNNI, one run | 435 | 517 | 566 |
| Ice Lake, AVX2, one run | 215 | 237 | 248 |
| Zen 3, three runs | 246 to 247 | 264 to 268 | 252 to 256 |

A model of the kernel had promised 1.2 to 1.4 times, and with VNNI it is 1.19 and 1.30. AVX2 gains less, since it must still widen every block's sums. A panel of 512 also fills the whole first-level cache of a Zen 3 or 4, so **256 is the better choice.**
With outliers a product is 2.4% off, where `Int7` stays below 2.1%. No Zen 4 or 5 was timed. Their integer kernels were tested on Ice Lake, which has the instructions.

## The build

Each multiplier had one function with up to sixteen unrolled tiles in it, inlined into five nested loops, and each packer had its loops too. Now each shape of tile and each strip is a function of its own, and the outer loops are compiled once.
On the Zen 3 the crate and its dependencies built in 35 s with 16 codegen units, where those of `79db17ff` took 92. We did not time the crate alone with one unit.

## What went wrong

The first build reused a thread's room for transposing a strip, and so wrote leftovers into the padding of weights whose rows are no multiple of sixteen. Every product was right, and so the crate's and the engine's tests passed.
But two loads of the same weights had different checksums, and every step was refused. `what_was_packed_before_leaves_no_trace_in_a_new_factor` now covers it.
