# Absorbing the bias into the router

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
