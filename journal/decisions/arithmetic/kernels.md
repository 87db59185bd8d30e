# Kernels

**Problem.** tide needs 2.0 MFLOP a token, nearly all in products with a side of 32 or 64. A library call at that size spends
much of its time packing, and whatever lies between products goes through memory.

Figures are from one core of a Zen 5 that was shared with other heavy work, and whose speed swung by a factor of two from
second to second. Each is therefore the best of many short runs, and small choices were made by paired, interleaved runs.
`cargo bench -p trimtab-engine-native` prints the table of passes.

## A crate, or our own

GFLOP/s. Ours include packing the left factor; the right one, the weights, is packed once.

| M × K × N | matrixmultiply 0.3.11, AVX-512 | Ours, AVX2 | Ours, AVX-512 | Ours, `vdpbf16ps` |
|---|---|---|---|---|
| 32 × 64 × 64 | 103 | 92 | 177 | 336 |
| 32 × 32 × 128 | 118 | 94 | 176 | 323 |
| 1024 × 64 × 512 | 152 | 92 | 187 | 345 |
| 1024 × 256 × 64 | 102 | 75 | 159 | 315 |
| 64 × 1024 × 512 | 128 | 84 | 185 | 360 |
| 512 × 256 × 768 | 155 | 85 | 177 | 371 |

A loop of bare FMAs reaches about 200. The crate cannot keep weights packed and has no bfloat16, so our own kernel, one
short file, earns its place: 1.1 to 1.7 times in f32, and 2.3 to 3.3 times with [bfloat16](reproducible-arithmetic.md).

## The passes

ns a token. "Large" is hidden 256, 4 layers, top-4 and 512 positions.

| | tide | 512 experts | 4,000 experts | Large | tide, AVX-512 FMA | tide, AVX2 | tide, portable |
|---|---|---|---|---|---|---|---|
| Layer forward | 524 | 540 | 550 | 12,091 | 853 | 1,421 | 2,681 |
| Router scores | 38 | 474 | 3,751 | 187 | 62 | 106 | 145 |
| Experts forward | 981 | 1,296 | 1,088 | 17,700 | 2,210 | 4,509 | 4,939 |
| Head, both ways | 1,435 | 1,451 | 1,418 | 5,197 | 2,520 | 5,304 | 6,298 |
| Experts backward | 3,191 | 3,263 | 3,345 | 49,393 | 6,343 | 12,256 | 14,217 |
| Layer backward | 1,124 | 1,151 | 1,207 | 29,455 | 1,884 | 3,276 | 4,554 |
| All, with the rest | 7,445 | 8,317 | 11,511 | 115,918 | 14,087 | 27,218 | 35,964 |

Against f32 FMAs at 200 GFLOP/s, and at 100 for AVX2, tide's passes reach 134% with `vdpbf16ps`, 71% without, and 73% on AVX2.

## Choices

**Tiles in the cache, not fused epilogues.** I had planned to fuse SwiGLU into the product. Kept apart, on tiles that stay in
the cache, the activations take 5% of the passes and packing 7%, and fusing could save only their loads and stores. In return
the layers are safe code that never sees a packed factor. Rounding a matrix once for both of its packings, in a loop free of
bounds checks, took packing from 9.7% to 6.6%.

**Experts recompute.** Recomputing gate and up is two products of eleven: 190 ns a row with `vdpbf16ps`, 360 by FMAs. Storing
them as bfloat16 takes 134 MB a host, and merely writing and reading that much measured 90 to 130 ns a row. The best case is
about 4% of the passes, or 7% by FMAs, for nearly half of the 300 MB that a host may use. I priced this and did not build it.
Attention goes the other way: its queries, keys, values and result take 512 bytes a token and layer, and are stored.

**The router's backward pass is sparse**, so thousands of experts cost one product, not three. Only `aux` pays for all three.

**The head takes its rows in bands.** At first it held 64 rows of logits, which suits 1,024 words. With 32,000 words and hidden 256,
each 64 rows then read 32 MB of weights and rewrote 32 MB of their gradient. A band is now up to 128 MB of logits, and the
words are the outer loop, with the same bits. The pass fell from 360 to 186 µs a token, and from 461 to 313 with 150,000 words; a
step of 16,384 tokens on 8 hosts from 1.56 and 1.72 s to 1.15 and 1.20. Computing the logits twice would need no such memory, for a
fourth product; I did not build it.

**Tile sizes hardly matter.** Halving or doubling one mostly moved its pass by a few percent. I kept two gains: 128 rows in an
expert's tile (1–9%) and 128 words of depth on AVX-512 (0–6%). Query tiles of 64 for long sequences showed no gain and were
dropped. Expert chunks of 128 gained up to 10% on the large model and lost up to 7% on tide, so they stay at 64.

**Prefetching rows.** In the real step a tenth of the time went on fetching rows scattered over parcels. In a copy of that loop,
prefetching took a read from 55–61 ns to 20. In the step it gained less, about 2%: memory stays the limit.

## What went wrong

The compiler was the hazard each time, and no test could see it, because the bits were right. After touching a kernel, run the
benchmark on every path.

- A kernel's closure inferred as `FnMut` was called through a shim compiled without AVX-512, and the head ran 12 times slower.
  `dispatch!` now forces `FnOnce`.
- With the left factor's steps unknown, the AVX2 loop kept twelve pointers, and took 55 instructions for 24 FMAs. Making the layout
  a compile-time choice, and going across a panel before down, cut the experts' backward pass by a fifth (494fc5d).
- That same loop then ran at 45 GFLOP/s in one build and 92 in another. AVX2 has one register to spare, and in some builds
  the scheduler spilled sums. It reached a real Zen 3 too, where experts went from 650 to 1,050 ms a step.
  A barrier between words fixed it in all three builds that I checked (17c7c7b).
- Left to vectorise the fixed-point conversion, the compiler cut sixteen lanes into odd pieces. It is now explicit.

## Since then

These figures are for bfloat16 factors. On AVX2 they left products at over 80% of the passes and close to the FMA limit, so the
default is now [16-bit integers](integer-products.md).
