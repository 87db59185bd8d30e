# Absorbing the bias into the router

New jobs absorb it through the router's gradient, as [the last section](#offsets-ran-away-and-a-gradient-replaced-them) tells. The others describe the offsets that saved jobs keep.

## The problem

Qwen3-MoE, OLMoE, Mixtral and Granite have no selection bias. A steered job's export would therefore route otherwise than the job did, and would not have the reported loss.

## The options

A replica in PyTorch, with our controller, compared these over four seeds of 400 steps. The figures are percent of held-out loss above the same weights with their bias.

| Export | Top-4 of 64 | Top-1, at a high rate |
|---|---|---|
| Drop the bias | +0.07 | +62 |
| Fold it into the router along the mean input, when exporting | +0.20 | +14 |
| Fold it by least squares | +0.13 | +13 |
| Refit the whole router to its choices | 0.00 | +28 |
| Absorb it while training, and drop the rest | -0.05 | -0.08 |

Only the last works in both cases. If held-out loss is also measured without the bias, it is the export's by construction.

## How it is built

Each update adds `0.1 * bias / p` to each expert's logit, along `mean / |mean|^2`, and the controller gives up that tenth. Here `p` is the mean score of a token's weakest choice.

The difficulty is that an update may depend only on a chunk's state and its gradient, or the gradient log could not replay it. Passing the bias to the update would have changed the log's format.
So each token chunk adds its offsets and its number of tokens to the gradient, beside the sums of the router's input that [the projection](../balance/router-projection.md) keeps there.
Clipping scales them all alike, and cancels in their ratios. The projection would erase the offsets, so their total is kept in the unused first moment of those places, and is restored after it.

Two guards are new, and neither was tuned. An offset is at most 2 before the tenth is taken, and `|mean|^2` counts as at least 1.

## What it gives

These are real jobs of 200 steps of 4,096 tokens of Python source, with hidden 64. The baseline is ERNIE, which at top-2 and top-4 differs from Mixtral only in the order of RoPE's pairs,
with its bias dropped after the export. At top-1 its gates are OLMoE's. "Over" is the share of held-out assignments that stock routing puts above a capacity factor of 1.25.

| Experts | Family | Reported loss, by seed | Stock transformers against that, % | Over, % |
|---|---|---|---|---|
| 2 of 32 | ERNIE, bias dropped | 1.944, 1.971, 1.902 | +0.16, +0.05, +0.10 | 3.3 to 4.9 |
| | Mixtral | 1.944, 1.951, 1.900 | 0.00, +0.02, 0.00 | at most 0.10 |
| 4 of 64 | ERNIE, bias dropped | 1.891, 1.911, 1.867 | +0.22, +0.26, +0.47 | 5.4 to 5.8 |
| | Mixtral | 1.869, 1.905, 1.844 | 0.00, -0.02, -0.01 | at most 0.06 |
| 1 of 32 | ERNIE, bias dropped | 2.038, 2.068 | +0.32, +0.73 | 11.2 to 12.4 |
| | OLMoE | 2.015, 2.072 | -0.01, -0.01 | 0.7 to 1.1 |
| | Mixtral, whose router gets no gradient | 2.112, 2.106 | -0.03, +0.04 | 0.1 to 0.9 |

We expected absorption to cost some loss and some balance at top-1, as it had in the replica. These short runs show neither: no job rerouted more than 0.09% of its assignments.
No long run has been made.

## In the PyTorch engine

That engine exported the bias as a tensor of its own, with a warning, since it does not know how an arbitrary router makes its logits. The trial now looks for an `F.linear` whose input is the experts' rows, and whose best logits are the choices.
Of the classes without a bias, only Gemma 4 has none, and it [came later](../../bugs/pytorch/e16-a-bias-that-transformers-skips.md). A frozen router keeps the tensor and the warning (K14).

The host has the rows and the scores anyway, so it adds up the sums and moves the weights, and the workers know nothing of it. A router could have had a chunk of its own, but that would have been a third way to cut a model's chunks.
The sums lie behind each chunk that holds a part of a router instead. A field of the probe names the routers, so a saved job, which lacks it, keeps its layout and its bits.

These are jobs of 150 steps of 2,048 tokens of Python source, with hidden 64 and two seeds.

| Model | Bias | Reported loss | Stock transformers against that, % |
|---|---|---|---|
| Mixtral, 2 of 32 | Exported | 3.765, 3.710 | +0.41, +0.35 |
| | Absorbed | 3.762, 3.711 | 0.00, 0.00 |
| OLMoE, 1 of 32 | Exported | 3.964, 3.742 | +0.30, +0.30 |
| | Absorbed | 3.940, 3.733 | 0.00, 0.00 |

## Offsets ran away, and a gradient replaced them

In long jobs on mixed languages, [the offsets ruined the model](../../bugs/balance/experts-that-run-away.md). So we built two kinds of design, and ran them on code, English, German and Japanese with a vocabulary of 512.

- **Bounded offsets.** The total of an expert's offsets is clamped or leaks. In some variants, what does not fit shrinks the row.
- **A bias that is kept apart.** Nothing is added to the weights. At the export the bias is dropped, or is fitted into the router. In the last two variants, the router also gets a gradient towards what the bias does.

These are held-out losses without the bias, and so those of the exports. **Each is one run with seed 1.** Runs that should be alike differ by up to 1%, and by 3% in the last column.

| Design | Small | No projection | Medium | Top-1 of 128 | Top-1 of 64 | Short top-1 |
|---|---|---|---|---|---|---|
| An auxiliary loss of 0.1, with no capacity | 2.627 | 2.621 | 2.090 | 2.797 | 2.752 | 2.719 |
| Offsets with the former rule 16384, or in the last column without it | **4.368** | | | | | 2.848 |
| A total of at most 2 logits | 2.749 | 2.708 | 2.121 | 2.785 | 2.812 | |
| The same, and the overflow shrinks the row | 2.792 | | | | | |
| The same, but a negative bias shrinks it | 2.723 | | | | | |
| At most 0.5 logits, and the overflow shrinks it slowly | 2.725 | | | | | |
| A total that leaks 5% a step | 2.808 | | | | | |
| Offsets along the mean of each expert's own tokens | 2.664 | 2.658 | | 2.772 | 2.789 | |
| Kept apart, and dropped | 2.683 | 2.669 | 2.106 | 2.813 | 2.809 | 2.887 |
| Kept apart, and fitted along the mean input | 2.696 | 2.684 | 2.115 | 2.804 | 2.806 | 2.878 |
| Kept apart, and fitted by least squares | 2.686 | 2.681 | 2.112 | 2.790 | 2.809 | 2.875 |
| Kept apart, with a gradient for the chosen experts' rows alone | 2.665 | 2.660 | 2.108 | 2.772 | 2.786 | 2.820 |
| **Kept apart, with the gradient of a balance term** | 2.675 | | 2.105 to 2.109 | | 2.791 | 2.780 to 2.857 |

The small job is Mixtral with top-2 of 128 experts of width 32, one layer of width 32, and 3,000 steps of 1,024 tokens. The medium one has two layers of width 64, and 1,500 steps of 4,096.
The top-1 jobs are OLMoE at a rate of 0.01, and the last two have no projection. The short one has 32 experts, the medium job's sizes and 400 steps. The ranges are for weights of 0.01 and 0.1.
[The records](../../../bench/records/balance/runaway-long.jsonl) have every run's keys. [The patch](bounded-absorption.patch) to `51915c4c` has the variants that lost, behind the variables that those records name. The two fits were made in PyTorch, from the exports.

**We had expected a bound to be enough.** It ends the runaway, but with top-2 every bounded variant was worse than to absorb nothing at all. The mean of a batch of mixed languages is short and changes with each step, so offsets along it are presumably mostly noise.

**We had also expected a dropped bias to cost much,** from the 62% in the first table. In the real program it cost 0.17% in the small job, which has 2.679 with its bias. A fit at the export therefore has little to gain, and gained nothing with top-2.

**Why the gradient, then?** Without it nothing keeps the bias small, and all that the bias does is lost in the export. It halved the lowest bias of the medium and the short job, and with top-1 it was 0.6 to 4% better than dropping alone.
It is the auxiliary loss's own term, with each expert's bias in place of its load: `c[e] = -0.1 * clamp(experts * bias[e], -4, 4)`. Both engines had that term already, so the fix is one function of the controller. It changes no layout, so a fork can take it.
The two variants that follow each expert's own tokens were as good, but one needs a second router's worth of sums in the saved state, and the other would need them in each pass of the PyTorch engine.

The table's small job has a weight of 0.03, which we chose first. For the loss, the weight hardly mattered between 0.003 and 0.1, except that Gemma 4 had 2.753 with 0.003 and 2.703 with 0.03.
An existing test then showed that it matters to the export's balance after a short job. These are the busiest experts in nine jobs of 80 steps with 8 experts, in shares.

| Offsets | Weight 0.03 | **0.1** | 0.3 | 1 |
|---|---|---|---|---|
| 1.05 to 1.17 | 1.12 to 1.32 | 1.08 to 1.25 | 1.08 to 1.27 | 1.04 to 1.22 |

A weight of 1 cost those jobs about 1% of loss, and larger weights with tighter clamps were no better. So it is 0.1, like that of `aux`. The test's limit is 1.25, and its worst job has 1.245.
[An earlier trial](../../bugs/balance/k10-loss-above-an-auxiliary-loss.md) of such a term for ERNIE, which exports its bias, had cost up to 0.3%. So those families do not get it.

**A trained model gains most.** With a weight of 0.03, we tuned an unevenly loaded Mixtral on Japanese alone for 300 steps, with `steer`. At a rate of 2e-5 it ended at 2.576, and at 3.143 with offsets, which take no notice of the rate. At 3e-4 the two had 2.500 and 2.704.

**Cost.** The router's backward pass now takes all scores, as with `aux`. That is three products of `experts * hidden` a token, or about 0.5% of a layer of Qwen3-30B by count. It was not timed.
The gradient and its norm are no longer those of the loss alone. A short job's export is a little less even, and at a low rate it should stay about as uneven as its base.

`trimtab.torch.steer` never added offsets. It keeps the bias apart and saves it, so it has nothing that could run away.
