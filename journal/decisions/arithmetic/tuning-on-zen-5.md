# Tuning a layer of abyss on Zen 5

**The problem.** On 128 Zen 5 machines, the tasks of a step took [355 s against a limit of 152](../step/where-the-time-goes.md#with-replay-on-a-spot-fleet). The kernels had been tuned on other processors, so we expected large gains from Zen 5's caches, with the same bits.

**The choice.** Ten of a tile's sixteen sums go by Winograd's form, scaling reads its factors less often, results are prefetched earlier, and an expert reads its weights once for up to 512 rows. No bit changes.
**A layer's passes gain only 1 to 5%.** The products hardly wait for memory on this machine, and their innermost loop is at the limit of the vector ports. Every other blocking that we tried gained nothing.

All figures are from release builds on four virtual cores of a crowded Zen 5, whose speed drifted by a third as other work took their hyperthreads. So variants took turns within one process, or ran at once on one core and are compared by processor time. Times of expert chunks are the 20th percentile, since their medians varied by 5%.
**No Zen 4 was timed.** It runs the same kernels, and has the same ratio of multipliers to adders.

## The roofline

One token takes 299 million multiply-adds of bytes and 69 million of 16 bits in a layer. `bench/peaks.c` gave a core about 900 and 450 GFLOP/s for those.

| | GFLOP/s of bytes | µs a token |
|---|---|---|
| The plain peak, which the limit of 152 s uses | 900 | 970 |
| A bare tile with eight of sixteen sums in Winograd's form | 1,150 to 1,240 | |
| **A bare tile with ten,** which is 11 cycles for 22 multiplications and 20 additions | 1,200 to 1,290 | 700 |
| The checked product with its factors in the cache, before | 956 | 910 |
| The same, after | 1,015 | 860 |
| **The whole layer, without its head, in the quietest pair of runs: before; after** | | **1,420; 1,360** |

So the products are faster than the plain peak, where we had taken them for 70% of it. In the slowest tenth of two cores' samples, when their other hyperthreads were probably busy, the plain peak fell to 550 and the bare tile to 570. Winograd's form then gains almost nothing, which may explain the cluster's figure.

This is the profile of `cargo bench -p trimtab-engine-native -- abyss int7 sampled activations attention gate-up spans longer causal spare`, after the first two changes below, with expert chunks of 384 rows. A whole job on four threads had 60% in the tiles, and 3% in the kernel of the operating system.

| Part | Share, % |
|---|---|
| Tiles. Their innermost loop has 73 to 87% of that, and scaling 7 to 19%. | 68 |
| Packing twice, and the factors' sums | 9.5 |
| Starting and checking pieces, audits, and the outer loops | 5 |
| Rounding into the gradients' sums | 3 |
| The head's sparse product | 3 |
| Attention's softmaxes | 2.6 |
| All else, none over 1% | 9 |

## What each change gains

| Change | By itself |
|---|---|
| **Ten sums in Winograd's form, and not eight** | A product gains 4.2 to 6.2% in the cache. Expert chunks gain 1 to 3% forward and 2 to 4% backward. [An earlier trial](waiting-for-memory.md#what-gave-nothing) let a flipped bit escape. With today's checksums and audits, the tests of flipped bits pass unchanged. |
| **Each run of the scaling holds its own copy of the scales in registers.** That makes 68 loads for a tile in place of 116, and the two runs still share only the sum. AVX2 has no registers for it. | 1 to 2% of a product with spans of 512, and 0 to 3% with spans of 128 |
| **Results are prefetched eight rows ahead.** A tile had asked for its own, and was over before they came. | The kernel of the weights' and keys' gradients has 4.5% fewer samples, and the other one of bytes 1.3%. |
| **AMD fetches weights line by line for up to 128 rows,** and not 96 | 2 to 3% with weights in memory, and 2% less with weights in the cache |
| **A piece adds up its offsets block by block,** with the choice of format outside the loop | We did not time it alone. |
| **An expert's forward tile has up to 512 rows,** unless a thread is idle | 2.7 and 2.9% of the forward pass with 300 and 420 rows, and 1.4% with 384. It reads a third as much from memory. |
| **The router's gradient prefetches its rows** | That loop takes half as long, which is 0.3% of the layer. |

Together, against `4a595146` on the same core, in µs a token with the head:

| Path | Before | After | Gain, % |
|---|---|---|---|
| Zen 5's own, in six pairs | 2,057; 1,556; 1,716; 1,878; 1,969; 1,715 | 2,024; 1,486; 1,629; 1,797; 1,945; 1,643 | 1.6; 4.7; 5.3; 4.5; 1.2; 4.4 |
| Intel's, forced | 1,926 | 1,904 | 1.2 |
| AVX2, forced | 3,753 | 3,707 | 1.2 |

The later program also lacked the engine's [causal pieces](../step/causal-pieces.md). In these pairs the experts' backward pass was level or up to 2% slower, although it gains when the kernels take turns in one process. We do not know why.

## A slice of abyss

One layer with 16 experts, 4,096 words and 49,152 tokens a step ran on four virtual cores, with the programs in turns and in another order each round. The figures are tokens a second from the first saved step to the second.
PyTorch 2.13 was compiled, in bfloat16, with a process for each core and no update, exchange or saving. All of our programs had memory for kept values, which `79db17ff` lacks in the real plan.

| Program | By round | `600be845` over it |
|---|---|---|
| `600be845`, with these changes | 2,116; 2,328; 1,403 | |
| `4a595146`, which has the same digest | 1,944; 2,359; 1,329 | 1.09, 0.99, 1.06 |
| `79db17ff` | 1,939; 2,599; 1,237 | **1.09, 0.90, 1.13** |
| PyTorch | 1,131; 781; 881 | **1.87, 2.98, 1.59** |

**Both aims are missed in the worst round: 1.4 times `79db17ff`, and twice PyTorch.** The machine's load was 60 to 170 on 32 virtual cores, and one program's speed varied by a factor of two, so these rounds resolve neither ratio well.
In one earlier pair `79db17ff` made 2,317 and `4a595146` 1,923. So on Zen 5 we have no evidence that the cheaper rules gain more than the later checks cost. That needs idle cores.

## What gained nothing

| Attempt | Result |
|---|---|
| Eleven or twelve sums in Winograd's form; 120 patterns and orders of instructions; tiles of 6 × 3 and 8 × 2 vectors | None beat ten sums in the plain order. |
| A whole span of bytes in one slice, which Zen 5's 48 KB would hold; and with all rows before the next span | 2% faster in the cache, and 4 to 13% slower with factors in memory |
| 384 or 512 rows in the second-level cache; 640 words of depth | Within 1%; up to 14% slower |
| About ten other shapes of a gradient's blocks, and going column by column | Within the noise, or up to 15% slower. Blocks of 256 × 1,024 gained 0 to 3% on a deep product alone, and more in disturbed runs, but nothing in the layer. |
| Narrower blocks of the experts' input gradients | Within 1% |
| Prefetching the sums that check a piece, at its start or spread over its tiles | Within 1% |
| Prefetching results that are only written, or that the last span has used | Within 1% |
| Rounding into the sums: a path for whole blocks, prefetching in the first run, or further ahead | No change. It takes 110 ps a value in the cache and 135 to 180 in place. Without the product's prefetching it takes 230, but the product gains most of that back. |
| No prefetching of attention's probabilities | No change |
| Giving memory back only in whole huge pages | A job had 86 in place of 83% of its memory in huge pages and a fifth fewer faults, but the same system time. |

We also suspected that the threads of a dense stage wait for each other, since those stages are half of all tasks. On 32 Zen 4 machines they took 0.92 times as long as the experts, and on one core here 1.05 times. So they are simply that much work.

We looked for kernels and formats that only tests use, and found none. Saved jobs need each format.

## What is left

Without a change of bits, at most a tenth: 5% around the pieces, and a third of packing, where the sum of squares is one long chain. The checks are most of the rest.
Rounding a gradient into its sums within the tile could save 2% (modelled), but it would hold the sums' lock during the product, and add to them before the piece is checked. More needs [other formats](longer-spans.md#what-was-not-built).
