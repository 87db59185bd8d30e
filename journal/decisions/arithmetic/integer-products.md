# Products in 16-bit integers

**Problem.** On a Zen 3, which has only AVX2, products were over 80% of the passes and close to the limit of the FMA units
([kernels.md](kernels.md)). No tuning could give much. Only an instruction that does more could, and it had to give the same
bits on every processor ([reproducible-arithmetic.md](reproducible-arithmetic.md)).

**Choice.** Products with weights, and the weights' gradients, take scaled 16-bit integers. The passes are 1.36 times as fast on a
Zen 3, about 1.5 times on AVX-512 without a fast `vdpbf16ps`, and level on a Zen 5. They are also more exact than with bfloat16.
`numerics.factors = "bf16"` keeps the earlier arithmetic, which is still the faster on the portable path.

## What the instructions can give

Bare loops in assembly, GFLOP/s, best of 100.

| | Zen 3 | Zen 3, at a busy time | Zen 5, AVX2 | Zen 5, AVX-512 |
|---|---|---|---|---|
| FMA | 104 | 98 | 126 | |
| `vdpbf16ps` | | | | 518 |
| `vpmaddwd` and `vpaddd` | 166 | 149 | 212 | 436 |
| `vpdpwssd` | | | | 515 |
| Winograd's form | **186** | 130 | **238** | 614 |
| Winograd's form mixed with plain products | 174 | 144 | 228 | **667** |

I had expected twice the FMA rate. `vpmaddwd` gives 1.6 times, probably because its additions take the multipliers' ports.
Winograd's identity of 1968 turns half of the multiplications into additions, which any port can do. With floats it would change
the bits. With integers it is exact, so each path may use as much of it as suits its ports. ns a token, by how many of a tile's
four rows use it:

| | 0 | 2 | 3 | 4 |
|---|---|---|---|---|
| Zen 3, all passes | 20,886 | 20,661 | | **20,108** |
| Zen 5 with `vpdpwssd`, experts both ways | 4,549 | **4,097** | 4,075 | 4,376 |

Without it the Zen 5 would have lost: its experts took 4,308 with `vdpbf16ps`. Intel has only two wide ports and both can
multiply, so `avx512vnni` uses none of it. The trial at start-up chooses between that path and `avx512bf16`.

## Scales

Every 64 values of depth in a row or column share a scale, which makes their *length* just under 2^14.

- Scaling by the largest value allows 12 bits at this depth before an `i32` can overflow. Scaling by the length allows 14 where a
  few values dominate, by Cauchy and Schwarz, and the sum of two still fits the `i16` that Winograd needs.
- A sum of squares is one FMA a value, and carries NaN and infinity into the scale, and so into every result, at no cost.
- A matrix that is used both ways is rounded twice, since a scale along its rows is no use to a sum down its columns. I had planned
  tricks to avoid that. Then all packing of integers came to 6% of a real step, and no trick was worth its code.
- Attention's own products stay bfloat16. A scale shared along the keys would let a later token touch an earlier one's bits.

## Speed

ns a token, `cargo bench -p trimtab-engine-native`, bfloat16 → integers. The Zen 5 was busy with other work: its figures are medians of eight
cores taking turns, and for the large model the better of two runs. **No Intel, Zen 2 or ARM processor was timed.**

| | tide | 512 experts | Large |
|---|---|---|---|
| Zen 3 | 27,367 → **20,108** | | |
| Zen 5, `avx2` | 25,312 → **17,686** | 26,761 → **18,506** | 402,967 → **253,059** |
| Zen 5, `avx512` | 13,600 → **9,577** | 14,253 → **9,810** | 206,304 → **130,735** |
| Zen 5, `avx512vnni` | 13,578 → **8,910** | 14,235 → **9,396** | 202,704 → **126,620** |
| Zen 5, `avx512bf16` | 8,046 → **7,735** | 8,424 → **8,055** | 116,944 → **111,492** |
| Zen 5, `portable` | **32,535** → 43,141 | | |

The whole program on the Zen 3, tide-8 for 12 steps on a small corpus, in turns:

| | Runs | Experts, ms | Dense, ms | Tokens/s |
|---|---|---|---|---|
| bfloat16 | 3 | 743–806 | 467–491 | 148,178–163,900 |
| Integers | 2 | 495–628 | 350–430 | 171,666–233,059 |

The spread is the machine's. In the first table too, integers lose more than FMAs at a busy time. They use every port, so a
neighbour on the same physical core is the likely cause.

On AVX2 integers won at every shape that I tried: hidden 32 to 1,024, widths to 2,048, 2,048 positions, 1 to 512 rows a block.
Against `vdpbf16ps` they lose 13% at hidden 32, 6% at hidden 96, and 17% and 28% with 30 and 8 rows a block, where packing the
weights dominates. Packing only the forward factors for the forward pass, added afterwards, took a tenth off that packing.

## Accuracy

A product of normal draws is over eight times closer to f32 than with bfloat16, and a test holds it to that. In the whole model,
rows and attention are still bfloat16, so the error only halves. Relative error against transformers, with every expert chosen:

| | Logits | Median gradient | Worst gradient |
|---|---|---|---|
| tide, bfloat16 | 2.9e-3 | 4.3e-3 | 5.7e-3 |
| tide, integers | 7.9e-4 | 2.4e-3 | 3.1e-3 |
| Odd sizes and large weights, bfloat16 | 1.2e-2 | 1.7e-2 | 2.5e-2 |
| The same, integers | 5.4e-3 | 8.5e-3 | 1.4e-2 |

Held-out loss after 1,500 steps of 32,768 tokens, tide's model and mixture, eight seeds, paired. Seeds spread by 0.015.

| | Loss | Against f32 ± standard error |
|---|---|---|
| f32 | 2.1569 | |
| bfloat16 | 2.1572 | +0.000 ± 0.002 |
| Integers | 2.1571 | +0.000 ± 0.002 |

## What went wrong, and what gave nothing

- My first version reused the float kernel, and gained 1.18 times on AVX2 and lost 22% on the Zen 5. A tile of integers lasts
  about 150 cycles, so bounds checks and steps unknown to the compiler showed. It got a kernel and a layout of its own.
- Short spans and few rows first went through padded copies and a slow edge, and hidden 32 was slower than before even on AVX2.
  The reference job has neither, so only a sweep of other shapes showed it.
- Left to the compiler, the portable product was three to four times slower than floats in each of three wordings. It now uses
  SSE2 or NEON, which every such processor has. The NEON version is checked under QEMU.
- LLVM gave an untyped scratch output of `asm!` a byte register in place of a `zmm`.
- On the Zen 3 these all came within 1.5%: unrolling by 2 or 4, going across before down, and tiles of 64 or 256 rows.
  A transposition by 8 × 8 quarters made packing weights a fifth slower.

## What is left

The kernel reaches 154 GFLOP/s on the Zen 3, against 167 for the same tile in bare assembly, and is 56% of a real step. Spans of 128
would raise the 167 to 175, for about half of the products: 2% of a step, so I did not build them. Storing gate and up would save two
products of eleven, and still costs too much memory.

## Since then

Spans are now 128 values, and the path is chosen by the processor's maker instead of a timed trial.
[The native engine on larger models](native-engine-speed.md) has the measurements.
