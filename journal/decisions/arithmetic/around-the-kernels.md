# What is left around the kernels

**The problem.** With [a sampled head](sampled-head.md) and [7 bits backward](products-of-bytes.md), whole steps gained 0.8 to 1.4 times, where a prototype's passes had gained 1.6 to 1.9. The aim was 1.4 times in the worst round.

**The choice.** Keep an expert's gate and up values where memory is spare, run short expert chunks together, and prefetch further ahead. No bit changes.

All timings are from hyperthreads of a Zen 5 whose other cores were overloaded, and AVX2 was forced there. Speeds drifted by a third. **No other processor was timed.**

## The limit

The first finding was that **the dev build misleads.** With several codegen units, `Zip::new` and `Zip::next` stay calls, and decoding rows took 13% of a quarter of reef. A release build has no such call in any kernel, and took 2% there.
`bitpacking` also has a scalar form for builds with debug assertions. Profile only release builds, with `-Csymbol-mangling-version=v0` so that kernels have names.

This is reef on one host of 8 threads, before the changes below.

| Part | Million multiply-adds a token | Share of the profile |
|---|---|---|
| 16 bits: forward products 37.8, gate and up again 8.4, attention's scores 7 | 53 | 33% |
| 7 bits | 42 | 15% |
| Attention's sums over tokens, in bfloat16 | 9 | 6% |
| Packing factors | | 9% |
| The head's exponentials, sample and sparse products | | 5% |
| Hashes, checksums and the optimizer | | 5% |
| Rows, saved activations, gradient sums, copies and the rest, none over 2% | | 27% |

Both integer kernels run as fast in the job as in their benchmark, at about 340 and 660 GFLOP/s a hyperthread. Two such threads reach the 667 of a bare loop with 16 bits.
The previous release made 129 million multiply-adds with 16 bits, so the products alone are 1.55 times as fast now. But all else was a third of its step, and has not shrunk. **That leaves reef near 1.3 times,** and only less arithmetic can lift it much.

## Keeping gate and up values

An expert's backward pass computed them again, which with 7 bits backward is a quarter of its arithmetic.

| Option | Verdict |
|---|---|
| Compute them again with 7 bits, or keep them as bfloat16 | Either changes the bits that [the study](loss-of-cheaper-arithmetic.md) has judged. Not built. |
| A further choice of the memory plan | It is all or nothing, and reef needs 64 KB a token. |
| Keep them in the weights by the unit's key, as the PyTorch engine does | A second computation of the same unit could then meet the first one's values. |
| **The step holds them, within a budget** | Each run of an expert's rows takes from `Placement::spare_bytes` or does without. A cross-check always computes them again. |

In one pair of runs, reef's experts fell from 1.47 to 1.30 s, and its step by 4%. The kernel lost 4.6 points of the profile, and copying gained 1.7. A host that the plan fills keeps nothing, and nor do shared experts.

## Short expert chunks

We had not expected this one. A step has at least 512 expert chunks, so a step of 4,096 tokens with top-2 has chunks of 16 rows. Each read all of its expert's weights, and read and wrote all of its sums.

Longer chunks would change the bits. Instead up to 128 rows now go through the products together. Each block of a weight's gradient is then computed and rounded for one chunk after another, while its sums stay in the cache.
For two layers of an upcycled SmolLM2, experts fell from 1.77 to 0.98 s and the step from 3.2 to 2.1 s. That pair also includes the kept values, and the first program was a dev build, whose dense layers were 15% slower.

A chunk of 64 rows or fewer still has 16 bits in its weights' gradient, so small steps gain less from bytes.

## Prefetching

The distances had been chosen on a quiet machine. These are medians of turns in one process, with the data out of the cache.

| Loop | Before | After |
|---|---|---|
| The sampled head's gradient of its inputs, 96 entries ahead and not 16, in ns an entry | 8.0 to 11.7 | 4.2 to 6.6 |
| Adding to the gradient sums, 8 KB ahead and not 2, in ps a value | 298 to 547 | 224 to 531 |
| Writing saved activations, which had no prefetch | 173 to 186 | 116 to 139 |
| Packing a transposed weight, likewise | 459 to 469 | 333 |
| Packing a factor of a weight's gradient, likewise, with 7 bits | 246 to 297 | 229 to 262 |
| The same with 16 bits | 194 to 266 | 188 to 261 |

The head also saves each row of exponentials as soon as it has it. We did not time that by itself.

## What gave nothing

- Over half of the sparse product's samples waited for a row of weights, so we first read each slab in order before its use. The profile of a real run did not change, since two threads' slabs fill the second-level cache.
- Winograd's form for three of a tile's four rows should gain 7% by counting ports. It gained 1 to 2% alone, and lost 1 to 4% beside a second thread.
- Prefetching a packer's source into the second-level cache alone, or not at all, was within the noise.

## Whole steps

These compare a sampled head and 7 bits backward with the previous release, in turns, on one host of 8 threads with 32,768 tokens a step. Every step was checked, and saved to memory.
Each figure is one round's ratio of the seconds of steps 2 to 4, or on AVX2 of step 2. Both are release builds, but the new one had its host and control crates less optimised.

| Job | AVX-512 | AVX2 |
|---|---|---|
| ocean with two layers and 64 experts | 1.78, 1.44, 1.41 | 1.88, 1.64 |
| reef | 1.26, 1.46, 1.07 | 1.19, 1.02 |
| 3 layers, hidden 768, top-4 of 24 experts of width 448, sequences of 2,048 | 1.46, 1.73, 1.27 | 1.45, 1.59 |
| tide, which keeps 16 bits and its digest, with 262,144 tokens a step | 0.87, 0.86 | |

**Only ocean reaches 1.4 times in its worst round, and tide is slower.** tide's kernel took as many samples as before. Half of its loss is in packing, which now makes checksums and holds a whole chunk's factors. The rest is spread over many small functions.
7 bits backward did not win it back. The PyTorch peers were not timed again. [A second pass](waiting-for-memory.md) followed.

## Other kinds of job

These are processor seconds of two threads, in one run each. The shape is one layer of the third above, with 8,192 words and 8,192 tokens a step.

| | Dense and experts, before | After | Optimizer, before | After |
|---|---|---|---|---|
| As it is | 1.36 | 1.11 | 0.17 | 0.19 |
| Muon, in a slow minute | 2.45 | 1.79 | 1.60 | 1.35 |
| One sequence of 8,192 | 1.97, and 1.65 idle | 2.01, and 0.17 idle | 0.21 | 0.23 |
| 150,000 words | 10.8 | 3.87 | 1.08 | 0.86 |

A run with a document mask gave the digest of the run without one, so it timed nothing new. Muon is the worst of these. It is half of a step of 4,096 tokens of that SmolLM2, and is bound by its products.
Its Gram matrix is symmetric only up to the order of two scales, so computing half would change the bits.

`bench/against_transformers.py` gave these ratios to stock transformers with bfloat16 weights, in one round on two threads.

| ERNIE 4.5 | GLM-4.5 | DeepSeek-V3 | Qwen3-MoE | OLMoE | Mixtral | Granite MoE |
|---|---|---|---|---|---|---|
| 2.78 | 3.48 | 3.17 | 3.39 | 3.51 | 2.35 | 4.19 |
