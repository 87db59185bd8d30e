# The native engine on larger models

**Problem.** The kernels were tuned on tide, whose matrices all fit in the second-level cache. reef has hidden size 512,
sequences of 1,024 and 32,768 words. On such shapes trimtab was only 1.0 to 1.8 times as fast as eager PyTorch. A profile of one
thread put 60% of reef's time in the integer kernel, and there a product of depth 512 ran at 60 to 70% of the speed of one that
fits in the first-level cache.

**Choice.** Keep the kernel's innermost loop, and change what surrounds it.

- Integers share a scale over spans of 128 values instead of 64, which halves the work of scaling sums and adding them to memory.
- The kernel finishes a 64 × 64 piece of the result before it moves on, and prefetches the next weights.
- Attention keeps its activations in bfloat16, one head's rows together. It used to pass through two f32 matrices of 8 MB.
  Products that sum along a head wider than 32 take integers, which is causal because each token has its own scale.
- The head exponentiates each block of 256 words against that block's largest logit, and keeps only bfloat16 exponentials.
  For reef that is 64 MB a thread instead of 128, written once and read once.
- A weight's gradient is one product over all of a sequence or an expert chunk. Each band of it is rounded into the sums while it
  is in the cache.

## How it was measured

The machine was a Zen 5 with 32 virtual cores and a load average of 40 to 100, where one program's time swung by a factor of two.
Neither medians nor the best of many runs could show a difference of 10%. What worked was to **run both builds at once, bound to
the same core**, and compare their CPU time. They then share the same neighbours and the same memory traffic. Builds that differed
only slightly agreed within 2%. The absolute times below are up to twice those of a quiet core, and only a row's ratio means
anything. **No Zen 3, Zen 4 or Intel processor was timed**; the AVX2 rows are this Zen 5 with `TRIMTAB_SIMD=avx2`.

CPU µs a token in all passes, by `cargo bench -p trimtab-engine-native -- SHAPE`. "Before" is the first implementation of the `Engine`
trait, which already had 32-bit gradient sums and packed each expert once a step.

| Shape | Path | Before | After | Ratio |
|---|---|---|---|---|
| reef | `avx512bf16` | 1,159 | 967 | 1.20 |
| reef | `avx512vnni` | 2,060 | 1,534 | 1.34 |
| reef | `avx2` | 2,436 | 1,938 | 1.26 |
| reef, recomputing | `avx512bf16` | 1,843 | 1,426 | 1.29 |
| reef, bfloat16 factors | `avx512bf16` | 1,105 | 965 | 1.15 |
| Hidden 1,024, experts of width 704 | `avx512bf16` | 1,626 | 1,132 | 1.44 |
| tide with 150,000 words | `avx512bf16` | 343 | 240 | 1.43 |
| tide-128 | `avx512bf16` | 17.1 | 16.3 | 1.05 |
| tide-128 | `avx2` | 35.2 | 34.9 | 1.01 |
| tide, f32 | `avx512bf16` | 16.5 | 16.8 | 0.98 |

The steps, on reef, each against the one before it:

| | `avx512bf16` | `avx2` |
|---|---|---|
| The order of the kernel's loops, prefetching weights, and rounding gradients in explicit vectors | 1.04–1.06 | 1.08 |
| Spans of 128 | 1.01 | 1.02 |
| Attention, the head and the weights' gradients | 1.07–1.12 | 1.09–1.10 |
| Prefetching a result that is added to | 1.03 | 1.01 |

Timed inside the passes afterwards, most of reef's integer products ran at 478 to 498 GFLOP/s whatever their shape. Products are now
three quarters of the passes.

## The whole program

Release builds with one host of one thread, both at once on one core. CPU seconds of the whole run, which include starting and saving.
The new build has the new step too, so this does not separate the two. It was taken before the 8-bit rows were made faster (see below).

| | `ea8e7e9` | `f04a01a` | Ratio |
|---|---|---|---|
| reef, 2 steps of 32,768 tokens | 143.3 | 101.0 | 1.42 |
| tide with 512 experts, 6 steps of 524,288 tokens | 57.7 | 56.4 | 1.02 |
| tide-8, 24 steps | 140 | 136 | 1.03 |

In the last run the integer kernel took 11% more time than in `ea8e7e9`. I have not found out why. [Unrolling](#a-second-pass-timed-on-a-zen-3) later won back a little.

## Accuracy

Relative error against f32 on one token chunk of a new model. The results of attention and the gradients of its heads are now
rounded to bfloat16, as they are under PyTorch's autocast, and so are the head's exponentials. The target's own gradient is not.

| | Logits | Median gradient | Worst gradient |
|---|---|---|---|
| tide, before | 8.0e-4 | 2.0e-3 | 3.4e-3 |
| tide, after | 1.0e-3 | 2.4e-3 | 3.8e-3 |
| tide, bfloat16 factors | 2.9e-3 | 4.9e-3 | 6.2e-3 |
| Two layers of reef, before | 1.7e-3 | 2.5e-3 | 3.7e-3 |
| Two layers of reef, after | 2.5e-3 | 2.9e-3 | 4.2e-3 |
| Two layers of reef, bfloat16 factors | 5.0e-3 | 6.1e-3 | 7.8e-3 |

So the default remains twice as exact as bfloat16, which [lost nothing in training](integer-products.md).

## What gave nothing, and wrong guesses

- I expected 6% from the longer spans, because a fifth of the kernel's samples lay outside its innermost loop. They gave 1 to 2%.
- The new attention first made tide 8% slower. Integers lose to `vdpbf16ps` in heads of 32 (245 against 312 GFLOP/s, before their
  dearer packing), and the backward pass read its tiles last to first, which defeated the processor's prefetcher. tide's dense layers
  and head are now within 7% of where they were, and its experts are 5 to 10% faster.
- Tiles of 64 queries were no faster than tiles of 32 on reef, and slower on tide. Prefetching a result that is only written gave nothing.
- Rounding gradients took 8% of tide-128. The function was generic, so it was compiled in the crate that called it, with that
  crate's debug assertions, and its loop found a maximum for every 64 values. It now takes 3%.
- I first left the 8-bit row format to the compiler, because it took 2.3% of reef. It then took 7% of tide-8. In explicit vectors, with
  the same bits, encoding a row of 64 values fell from 31 to 8 ns and decoding from 21 to 5. With 512 values they fell from 213 to 46
  and from 160 to 18. On AVX2 encoding takes 13 and 93 ns.

## Priced and not built

- **8-bit products.** `vpdpbusd` would make the kernel at most 1.4 times as fast on Zen 4 and 5, and no faster on AVX2. The head's
  gradients are heavy-tailed, so small probabilities would round to zero.
- **Keeping an expert's gate and up values** instead of recomputing them would save about 3% on reef and nothing on tide, for half as
  much activation memory again and a wider `Engine` trait.
- **Prefetching the gradient sums during the product** could save up to 2%, but the kernel would need pointers into them.

## A second pass, timed on a Zen 3

The integer kernel is 60 to 75% of the passes, and nine tenths of its samples lie in its innermost loop, which is bound by the vector units. So little was left in the arithmetic,
and the gains came from elsewhere. None changes a bit.

**Choosing experts.** With 512 experts, routing took 285 ms of a step on the Zen 3, against 1,230 ms for the dense layers and experts. The compiler had turned "keep the larger" into
masked stores, which Zen 3 runs from microcode, and on AVX2 it kept the best places of 64 tokens on the stack. Selection now uses explicit vectors, holds 16 tokens' places in
registers, works through 64 experts at a time, and counts margins in batches, so that its branch is predictable. AVX2 transposes by quarters.

| ns a token on the Zen 5, by `routing_speed`, best of 30 | Before | After |
|---|---|---|
| 32 experts, top-2, AVX-512 | 45 | 30 |
| 512 experts, top-2, AVX-512 | 621–765 | 316–371 |
| 32 experts, top-2, AVX2 | 78 | 40 |
| 512 experts, top-2, AVX2 | 885–2,408 | 440–592 |

The machine was too busy to time 4,000 experts or top-8 on AVX2, whose runs outlast a time slice. The whole benchmark's CPU time fell by a factor of 1.7 on both paths.
On the Zen 3, tide-8's routing fell from 23 to 13 ms a step. 512 experts were not timed there again. I first tuned for the Zen 5's profile, which put half of the time in the margins
and hid the masked stores. Only a run on the slower processor showed them.

**Unrolling the kernel by four** removed up to ten scalar instructions from a loop of 54. With both builds on one core of the Zen 5, tide-128's passes took 2.9% less on AVX2 and 0.6% less on
AVX-512, and reef's 0.7% and 0.3% less. The Zen 3 showed no difference beyond its noise. Transposing by quarters took a quarter off loading an expert on AVX2, although
[an earlier attempt](integer-products.md) had lost on the Zen 3. Padding rows of 128 values, against conflicts in the cache, changed the passes by less than 1% either way.

**Idle threads and memory.** Tokens/s on 8 cores of the Zen 3, as means of three runs, with four variants side by side.

| | reef, one host | Its peak, GB | tide-8 | tide-8 with 512 experts | Its peak, MB |
|---|---|---|---|---|---|
| 2 microbatches in flight for reef | 1,761 | 5.3 | 177,000 | 102,000 | 512 |
| 3 in flight | 1,825 | 5.6 | | | |
| 4 in flight | 1,996 | 5.9 | | | |
| Huge pages, 3 in flight | 1,937 | 6.2 | 180,000 | 105,900 | 572 |
| Keeping freed memory for 60 s, 3 in flight | 1,980 | 6.0 | | | |
| Both | 1,860 | 6.5 | 178,000 | 106,900 | 647 |

reef's third to fifth rows ran at other moments than the rest, and single runs spread by 10%, so its column decides little. The traces were clearer: with two microbatches in flight, one or
two of eight threads were usually idle, and with four almost none. They also showed [a cross-check stopping the pipeline](silent-data-corruption.md).
A host may now spend as much on extra activations as its own share of the state takes, instead of a fixed 256 MB. That gives reef on one host four in flight. I did not raise the number for
all hosts, because a third microbatch would add about 7% to the peak of reef on four hosts, whose memory must not grow by 10% with the batch.
Huge pages gain 4% with 512 experts for 12% more memory, and nothing measurable on tide-8, so they stay off.

## What is left

- On tide-8, hosts of one core wait for a fifth of a step, which is more than anything left in the kernels.
- Huge pages made the passes 1 to 7% faster, and cut a whole run's user time by 6%. On this virtual machine they also raised the
  system time of three steps of reef from 8 to 15 s, so they [stay off](speed.md). A long run on a quiet machine may decide otherwise.
