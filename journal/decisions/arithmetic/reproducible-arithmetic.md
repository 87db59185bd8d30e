# The same bits everywhere, and bfloat16 all the same

**Problem.** Recovery, resizing and spilling are only safe if they cannot change an answer. PyTorch on 4 and on 8 processes
differs in 99.7% of its weights after 12 steps. Three things move bits: the order of a sum, the platform's `exp` and `ln`,
and instructions that only some processors have.

## One vector type of sixteen lanes

Kernels are written once against `Vector`, and compiled for AVX-512, for AVX2 (two registers a vector) and as plain Rust.
Every operation is defined lane by lane, and a row's sum is one fixed tree, so width cannot show. `exp2` is a polynomial
in those operations, good to 3e-7; scalar functions come from the pure-Rust `libm`. The portable-SIMD crates were passed
over after reading them: their reductions follow the register's width, which is the one thing that must not vary.

The trainer's pinned digest has come out the same on all four paths of a Zen 5, and under QEMU as aarch64, as Haswell,
and as Nehalem, which has no FMA. QEMU also found a masked load from the dangling pointer of an empty slice, which real
processors forgive.

## Sums across hosts are 64-bit integers

A unit's f32 gradient is rounded once to fixed point. The difficulty is where to put the point.

- A mean gradient shrinks with the batch, so units hold *sums* over tokens, and AdamW divides at the end.
- No one place serves both a test of 100 tokens and a step of 32 million, so the job's size sets it: 2^-32 up to 65,536
  tokens, 2^-23 at 32 million. A unit of n tokens may reach n × 2^14, so all of them together stay within 2^62.
- The embedding, the router and the loss use the single token as their unit. A pack would otherwise convert a whole
  150,000-row embedding to add the few hundred rows that it touched.
- The squared norm needs more range than one integer has, and goes as four limbs of 32 bits.

Converting costs about 2% of the passes.

## bfloat16 factors

The design asked for f32 products, because bf16 instructions looked like the end of "any processor". I measured one
before writing any kernel. On Zen 5 `vdpbf16ps` issues as fast as an FMA (6.5 against 6.7 billion a second) and does
twice the work. Two million random triples against each candidate for what it computes:

| Model of `c + a0*b0 + a1*b1` | Mismatches, ordinary sizes | Near underflow |
|---|---|---|
| The exact sum, rounded once | 158,536 | 143,167 |
| Two FMAs, the even term first | 189,284 | 104,582 |
| Two FMAs, the odd term first | **0** | 51,425 |
| The same, flushing subnormals | **0** | **0** |

So every path adds in the order k = 1, 0, 3, 2, and other processors get the same bits from plain FMAs on rounded
factors. That left subnormals. Setting the flush bits of MXCSR is undefined behaviour in Rust, and works otherwise on
ARM. Instead, rounding takes factors below 2^-56 to zero. Every product is then a multiple of 2^-126, so is every sum,
and no subnormal can arise. It costs three instructions for 32 values.

At start-up a small product is run both ways. The instruction is used only if the bits agree and it is the faster, so
a processor that differs in either respect falls back by itself.

| tide, passes alone, one core | ns a token |
|---|---|
| f32, AVX-512 | 13,761 |
| bf16 by FMAs, AVX-512 | 14,087 |
| bf16 by `vdpbf16ps` | **7,445** |

It gains 1.85 times where the instruction is fast and loses 2% where it is not. Held-out loss, tide's model and mixture,
paired by seed (`--set exchange.precision=`, which also switches the rows that travel):

| Steps × tokens | Seeds | f32 | bf16 | Difference ± standard error |
|---|---|---|---|---|
| 160 × 65,536 | 8 | 3.1944 | 3.1903 | −0.004 ± 0.002 |
| 1,500 × 32,768 | 3 | 2.1814 | 2.1870 | +0.006 ± 0.004 |
| The same, five more seeds | 5 | 2.1887 | 2.1888 | +0.000 ± 0.002 |

The signs differ, and every difference is well below the spread between seeds. The first three long runs could not rule
out a cost of about 0.01, which is why five more were made. Over all eight it is +0.002.

Weights, moments, sums, norms, softmaxes and gates stay f32, and `exchange.precision = "f32"` rounds nothing.
Products with weights have since moved to [16-bit integers](integer-products.md); this section is `numerics.factors = "bf16"`, and attention.

## Against transformers

`python/tests/test_oracle.py` drives the real trainer on three hosts, and reads gradients back from AdamW's first moment.
Worst relative error over its shapes (odd sizes, top-1 to top-8, shared experts, the `aux` term), against a limit of 1e-4:

| Logits | Loss | Any gradient | An AdamW update | Anything, in bf16 |
|---|---|---|---|---|
| 8e-7 | 2e-7 | 2e-6 | 2e-5 | 6e-3 |

- A case with one position failed: its true query and key gradients are zero, so both sides hold only rounding. It became
  a case with two. Looking at it showed that my attention took its row mean from the rounded result, as FlashAttention
  does, so a row's gradient did not add up to zero. It now takes it from the probabilities, at no cost that I could see.
- transformers' default expert code refuses widths that are not multiples of 4. Such exports load with
  `experts_implementation="eager"`.
- An odd head width has no rotate-half. We leave the last value unturned, and `partial_rotary_factor` says so.
