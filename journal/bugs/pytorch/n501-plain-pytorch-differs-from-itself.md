# N501: Two differences from plain PyTorch, which differs as much from itself

Neither is a fault of the job, so nothing in it was changed.

## A router under Muon in bfloat16

**How it showed.** In the attack on users' own models, a router was once 36% of its move away from plain PyTorch's, with a hand-written Muon in bfloat16. That model was not kept, so it was written again from this description.

**Cause.** The rows of a softmax router's gradient add up to zero. Rounding to bfloat16 puts noise into that empty direction, and each Newton-Schulz step multiplies it by 3.4. So the mean of the router's rows moves by noise, which any change
of a last bit draws anew. A softmax does not see that mean.

The table has the larger of two routers' distances from the plain loop after eight steps, in percent of the move. In brackets is the same without the mean row. Multiplying the gradient before Muon changes only how it is rounded.

| Muon | Plain, batch in another order | Plain, gradient times 3, 5 or 7 | The job, at the default precision |
|---|---|---|---|
| Five steps, in bfloat16 | 8 to 13 (1) | 22 to 26 (2 to 3) | 20 (3) |
| With Nesterov momentum | 20 to 21 (1 to 2) | 25 to 27 (2) | 24 (2) |
| And attention in bfloat16 | 21 to 25 (2) | 21 to 26 (3 to 4) | 28 (5) |
| Nesterov, with six steps | 27 to 37 (2) | 33 to 34 (2 to 3) | 44 (4) |
| Five steps, in float32 | 0.0 | not run | 0.9 |
| Five steps, in bfloat16, with a sigmoid router | 1 to 2 | not run | 4.5 |

The difference goes with either half of the cause, as the last two rows show.

**Test.** `test_muon_in_bfloat16_moves_a_router_as_far_from_plain_pytorch_as_that_is_from_itself` in `python/tests/test_research_optimizers.py`.

## Qwen4Moe's third loss

**How it showed.** In [the table of classes](../balance/y1-masked-groups.md), the job's third loss was 5.255229 and the plain loop's 5.255631.

**Cause.** Two of a token's scores tie. With the batch in another order or in parts, the plain loop has them 0 to 6e-8 apart. With `ATEN_CPU_CAPABILITY=default` it gives 5.255229 for some of those orders, and 5.255632 for others.

**Test.** The class's tiny configuration now draws its weights at 0.09 in place of 0.1. It passes all three tests of the table, with the same tolerances.
