# Forward products of bytes

**Problem.** With [bytes in the backward products](products-of-bytes.md) and [a sampled head](sampled-head.md), the 16-bit kernel is still 39% of reef's passes. But rotated 7 bits in every forward product raise a trained model's loss by over 1%.

**Choice.** Forward products keep 16 bits by default. `numerics.logit_factors` offers plain bytes in the head, and `numerics.forward_factors` in the layers. Both are off. Wide jobs have since been given [gate and up from bytes](cheaper-formats.md).

## What each idea costs a trained model

`bench/forward_bytes.py HuggingFaceTB/SmolLM2-135M data/reference-32k` emulates the formats on 24 sequences of 256 tokens. Losses are changes in percent, with standard errors over sequences. The divergence from the exact predictions, in thousandths of a nat, is far less noisy.
The model's 576 inputs end in a span of 64, which keeps 16 bits as it does in the engine.

| Factors | Layers: loss | Divergence | Head: loss | Divergence |
|---|---|---|---|---|
| 7 bits | +1.19 ± 0.11 | 25.2 | +0.18 ± 0.04 | 3.2 |
| 8 bits | +0.56 ± 0.10 | 11.5 | +0.09 ± 0.03 | 1.3 |
| 7 bits, and 16 for the longest quarter of the spans | +0.01 ± 0.06 | 3.2 | +0.07 ± 0.03 | 1.2 |
| 7 bits, and the largest input in 64 multiplied exactly | +0.14 ± 0.07 | 3.2 | +0.04 ± 0.03 | 0.8 |
| 7 bits, levelled: each input loses its mean, and is scaled as in SmoothQuant | +0.14 ± 0.07 | 4.5 | +0.09 ± 0.04 | 1.4 |
| 8 bits, levelled | +0.10 ± 0.04 | 1.8 | -0.01 ± 0.02 | 0.6 |
| 7 bits, and exact logits for probabilities over 1/32 | | | +0.07 ± 0.03 | 1.6 |
| The same over 1/256 | | | +0.06 ± 0.03 | 1.0 |

A product's error grows with the lengths of its spans, and a few large inputs make those long. Rotation cannot shorten a span. Each of the three ways to take those inputs out cuts the layers' divergence six to eight times, to below the limit of 0.3%.

## Why none of the three is in the engine

None was built or timed. These are the reasons, by counting instructions.

| Idea | What it would cost |
|---|---|
| 16 bits for long spans | A third packed copy of the weights. The gain falls from 1.8 to at most 1.5 times, and further because a tile's four rows must share their format. They may not: a later token would then touch an earlier one's bits, and so its route. Rows would have to be sorted by format for each span. |
| Exact outliers | A third copy as well. A sparse multiply-add costs about eight dense ones, so the gain is at most 1.5 times, before finding the outliers. It needs nothing from other tokens, and so is the one to build first. |
| Levelling | Statistics of each product's inputs from earlier steps, which would be new saved state. |

The layers' forward products are about a quarter of reef's passes, so 1.5 times would save 8% of them.

## The head

Its error reaches no route, and the weights of an export never pass through it. So plain 7 bits may well pass a study, and they need no further copy.

I expected the mean of the words' rows to matter, since it holds 45% of their squares and softmax ignores it. Taking it out gave a divergence of 3.6, and then scaling the columns alike 3.9. The inputs' mean is what matters: without both it was 1.6.
I also expected exact logits for the likely words to remove nearly all of the error. Nearly a third of it lies in the words below 1/256.

`bench/forward_bytes.py` has since been deleted. Commit `4a595146` still has it.
