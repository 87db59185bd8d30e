# The router's projection, the top-1 gate, and what did not close the gap

## The problem

With fair routing rounds, `steer` still had a higher held-out loss than a dropless auxiliary loss on three jobs: top-1, sharp changes
of mixture, and the wide job once the rival had the projection too. The bias overrode 44 to 90% of the router's choices. Two suspects
were known. By step 10 the mean of a router's input is 79% of its energy, and at top-1 30% of the gates end under 0.02.

## Method

The jobs are `wide`, `top-1` (rate 0.003), `top-1-fast` (rate 0.01), `sharp`, `reference` and `long` of `bench/accuracy_study.py`. Every option was chosen on seeds from 101 up,
with a throwaway patch on `e16754d` whose rounds were runs of positions. [docs/guide/balance.md](../../../docs/guide/balance.md) reports seeds 1 to 6 of the real program.
The runs are in `bench/records/router-variants.jsonl.gz`. Errors are standard errors.

One run of `wide` varies by 1 to 3%, and one variant at a time could not have been paid for. So the options were screened in two-level fractional
factorial designs, in which every run informs every factor, and the few that mattered were then raced in pairs.

## Where the projection lives

| Design | Saved state | Export | `wide`, against the other | `sharp` | `top-1-fast` |
|---|---|---|---|---|---|
| The forward pass projects the input, along the last step's mean | A mean for each layer | Must fold it into the weights | +0.5% ± 0.6 | 3.622 | 1.777 |
| **The update projects the gradient and the weights, along this step's mean** | None | A copy | | 3.621 | 1.782 |

They tie, and the second is far simpler: the forward pass, the evaluation, the export and the import know nothing of it. An average of the mean over ten
steps changed nothing (3.620). The hosts add up the router's inputs in a few extra values of the gradient, which makes the mean exact on any hosts and lets
the gradient log replay it. The router and those values form one checkpoint chunk.

The sums are left out of the gradient's norm. We first relied on their small scale for that, but a step without targets then had a norm above 0.
That scale is 2^-15. The first choice was 2^-18. The comparison with PyTorch showed an error of 0.1% in the update
with that, and with the thousands of token chunks of a full-size step the integer sums would have left the mean only a few bits.

## Does a longer run confirm it?

Only as faster early learning. With hidden 128, 256 experts, sequences of 512 and 1,200 steps of 16,384 tokens, over ten paired seeds:

| Held-out loss against no projection, % | Step 200 | 400 | 600 | 800 | 1,000 | 1,200 |
|---|---|---|---|---|---|---|
| Projection | −0.39 ± 0.13 | −0.63 ± 0.15 | −0.66 ± 0.17 | −0.60 ± 0.21 | −0.28 ± 0.27 | −0.09 ± 0.43 |
| With Muon for the router too | −0.32 ± 0.15 | −0.40 ± 0.22 | −0.40 ± 0.24 | −0.41 ± 0.24 | −0.14 ± 0.23 | +0.27 ± 0.33 |

On `long` with seed 101 it led by 2.3% at step 50, was level from step 300, and ended 5% **behind** (1.667 against 1.583). That job's loss takes a second fall somewhere between
steps 450 and 750, probably as attention learns to copy, and the step at which it does decides the final loss. The rival with the projection fell early with weights of 0.003 and 0.01,
and late with 0.03.

The projection is the default all the same. It gains early and at top-1 (1.692 against 1.773 on `top-1-fast`, with the other changes that help that job),
it cuts the overrides of `sharp` from 44% to 32%, and no lasting cost was measurable. It gains nothing in the loss of `sharp` (3.621 against 3.609).

## The top-1 gate

| With the projection, six seeds | `top-1` | `top-1-fast` |
|---|---|---|
| The probability times 4 | 1.700 | 1.839 |
| **Times 16, which is experts / 8** | 1.670 | 1.782 |
| Times 16 and at most 1, which `moe_norm_min` could export | 1.668 | 1.806 |
| Times 64 and at most 1 | 1.747 | 1.888 |

A factor of 32 was no better than 16. The softmax's transformers class has no such factor, so the export would have had to fold it into `down_proj`, and the import to take it out again.
AdamW and Muon do not see a gradient's scale, so it is folded from the start instead: `down_proj` starts and moves 16 times as far, with the same decay. Only the gradient's norm differs.

## What else was tried

Change in held-out loss from the factorial designs, in percent. A blank was not run.

| | `wide`, ± 0.6 | The rival, ± 1.5 | `sharp`, ± 0.14 | The rival, ± 0.6 |
|---|---|---|---|---|
| The router's rate times 3 | −0.5 | +6.5 | −0.19 | −0.2 |
| Muon for the router | −1.0 | | −0.12 | |
| The router's rows kept at equal norm | +0.5 | −2.1 | +0.10 | −0.7 |
| The router starts 2.5 times as large | +1.7 | | −0.17 | |
| Choosing on logits, which no stock class could export | −1.6 | | +0.02 | |
| Making up only 40% of earlier rounds' error | −0.5 | | | |
| Gates times 0.5 | +1.8 | +1.9 | −0.32 | −0.8 |
| The experts' rate times 2 | −2.0 | −4.9 | +2.84 | +5.7 |
| `down_proj` starts a fifth as large | −0.3 | −0.1 | +0.73 | +0.3 |
| A layer's experts start nearly alike | −0.7 | −1.8 | +0.34 | 0.0 |

On `sharp`, these were within 0.2% of the projection alone, with eight seeds each: a fifth of the dither, four routing rounds, weight decay of 1 on the router, its rate times 0.4,
and moving the bias into the gates. Gates that are not divided by their sum cost 0.4%.

**Nothing closed the gap on `sharp`, because whatever helps `steer` helps the rival as much.** The best candidate was Muon for the router at 2.5 times the rate. It gained 0.6% there, and so did
the rival. It gained 3.0% on `wide`, where the rival with Muon tied it (3.061 against 3.062), and 0.3% on `reference`. But it was erratic on `top-1-fast` (1.79 ± 0.04, against 1.71 at the plain rate), Muon at the plain rate gained nothing in the longer run, and it
puts a Newton-Schulz iteration on every step's critical path. It is left out, and is the first thing to try in a long run.

**Our guess about the overrides was wrong.** We expected a router that needs less bias to learn better. On `sharp` the overrides fell from 44% to 24% with the projection, Muon and equal norms, and the loss did not move (3.609 and 3.605).
The likelier cause is balance itself. With one source in a step, `steer` must spread it over all 128 experts, so each learns from few tokens and forgets the last source. The rival may leave experts idle. We did not test that.

**On `top-1-fast` the rival stays 1.5 to 2.7% ahead,** and it is best without the projection and the gate's scale. A router that starts 2.5 times as large, with rows of equal norm, gains 3.5% for `steer` (1.719), and 2.9% for the rival (1.685).
With Muon too they reach 1.692 and 1.667. That start costs 1.1% at the default rate, so it is left out.

## The final runs

[With the real program and seeds 1 to 6](measurements.md#loss-against-an-auxiliary-loss), `sharp` came within 0.5% of the rival, and `top-1` ahead of it. `wide` stayed 1.0% behind, `top-1-fast` 3.1%, and `long` 1.8%.

We had expected `long` to keep some of `wide`'s 7% over `e16754d`. It kept none, on the one seed that we ran. On all four seeds, `steer` reaches the second fall later than the rival does.
Seed 101 made us blame the projection, so we ran seeds 1 and 2 without it. At step 800 their mean was 1.761, against 1.764 with it and 1.726 for the rival. So the projection neither causes the gap nor helps by then.
We do not know the cause. The rival puts a quarter of its assignments over capacity, so the next thing to try is `steer` with a looser target.

`bench/records/router-variants.jsonl.gz` has since been deleted. Commit `4a595146` still has it.
