# RS2, RS3. Absorbing the bias made experts run away, and ruined long jobs

It took two attempts. [The second](#the-second-attempt) is the fix, and has taken over rule 16384, which no release had.

**Found by** [a study of loss](../../decisions/balance/lower-loss.md#absorbing-makes-a-few-experts-run-away). [Gemma 4](../pytorch/e16-a-bias-that-transformers-skips.md#how-it-was-built) had a fix, and no other router.

**How it showed.** With top-1 or top-2 of 32 experts and a rate of 0.01, in all twelve runs, some expert's bias ended below −0.83, and some router's row at a length of 21 to 62. An ordinary row has 1 to 3.
No job dropped an assignment or diverged. Top-8 of 64 at the usual rate did not show it.

**Cause.** An expert that is lowered along the inputs' mean keeps the tokens that point away from it. For those each further offset is a rise, so the controller asks for another.

## The first attempt

1. **Gemma's fit for all routers.** It weighs each offset by what the expert's own tokens gain of it.
2. **The same, but a token chunk counts by how many of the expert's tokens it has.** In the first form, a chunk without any lowers the expert in full. Such chunks are the majority if the expert's tokens come in bursts.
   An offset that raises an expert is not weighed at all, since a starved expert has no tokens to judge by. Those two changes were tried only together.

These are paired jobs from random weights, of 200 or 400 steps. Losses are percent of held-out loss above the job without a fit, with standard errors over seeds.
"Rerouted" is the mean over the last eighth of the steps. "Over" is the share of assignments that the export puts above a capacity factor of 1.25 in stock transformers.

| Job | Fit | Seeds | Loss | Longest row | Lowest bias | Rerouted, % | Over, % |
|---|---|---|---|---|---|---|---|
| Top-1 of 32, rate 0.01 | None | 6 | | 26 to 62 | −0.95 to −0.88 | 0.075 | 1.66 |
| | First | 2 | −0.16 ± 0.70 | 6.0 to 15 | −0.91 to −0.31 | 0.008 | 0.98 |
| | **Second** | 6 | −0.46 ± 0.40 | 1.5 to 9.1 | −0.94 to −0.04 | 0.002 | 0.89 |
| Top-2 of 32, rate 0.01 | None | 6 | | 21 to 51 | −0.95 to −0.84 | 0.000 | 0.61 |
| | First | 2 | +0.68 ± 0.39 | 5.8 to 5.9 | −0.66 to −0.33 | 0.000 | 0.35 |
| | **Second** | 6 | +0.12 ± 0.21 | 2.3 to 8.5 | −0.82 to −0.09 | 0.000 | 0.55 |
| Top-2 of 256 | None | 2 | | 11 to 12 | −0.96 to −0.78 | 0.020 | 3.58 |
| | First | 2 | −0.17 ± 0.07 | 9.3 to 10 | −0.90 to −0.87 | 0.010 | 3.50 |
| | **Second** | 2 | −0.10 ± 0.06 | 6.5 to 7.5 | −0.87 to −0.76 | 0.007 | 3.56 |
| The same with `logits` and `slack` | None | 2 | | 13 | −0.67 to −0.62 | 0.28 | 2.62 |
| | First | 2 | −0.09 ± 0.06 | 10 to 12 | −0.49 to −0.44 | 0.32 | 1.92 |
| | **Second** | 2 | +0.07 ± 0.23 | 11 | −0.60 to −0.54 | 0.23 | 2.21 |
| Top-8 of 64 | None | 4 | | 0.9 to 1.1 | −0.01 | 0.000 | 0.01 |
| | **Second** | 4 | −0.09 ± 0.05 | 0.8 to 0.9 | −0.01 | 0.000 | 0.00 |

Over all 20 pairs, the second form's loss is −0.12% ± 0.14, and its worst pair is +1.05%. `bench/runaway_study.py` made these runs at `51915c4c`, and [the records](../../../bench/records/balance/runaway.jsonl) have each.

The second form became rule 16384. It changed only what a token chunk adds to the gradient.

**The fit bounds the growth, and does not end low biases.** We had expected it to. In the one run that we took apart, an expert's bias fell to −0.39 and its row grew to 8.5, with tokens that pointed away from the mean. Its bias then came back to zero.
With 256 experts the rows are only 40% shorter, and with `logits`, which is off by default, hardly at all. We have not found out why. No run was long.

## The second attempt

**Found by** an independent tester of a researcher's work, a model, who ran thousands of steps on four languages. With 128 experts, Mixtral's held-out loss went from 2.23 to 4.35, and the job ended as done.
Qwen3-MoE, Qwen3.5 and gpt-oss collapsed too, and Gemma 4 ran away in spite of its fit.

The first attempt did not help there: a small job with it ended at 4.37, with a median row of 561. It weighed only the offsets that lower an expert, so presumably all rows rose together.

**Cause.** Offsets bypass the optimizer. They take no notice of the rate or of weight decay, and go along a direction that need have no grip on an expert's tokens.

**Fix.** Under rule 16384 nothing is added to the weights. The router's gradient gets a term that teaches it what the bias does, so it moves no faster than any other weight.
[The decision](../../decisions/models/absorbing-the-bias.md#offsets-ran-away-and-a-gradient-replaced-them) compares the designs.

These are the small job of that page in each family, on one seed. The auxiliary loss has no capacity and a weight of 0.1. For Mixtral and Gemma 4, 0.01 was 2 to 4% worse, and for Mixtral 0.3 was 0.2% better, which the table then uses.

| Family | Experts | Auxiliary loss | Above it with a weight of 0.03, % | With 0.1, % | Longest row |
|---|---|---|---|---|---|
| Mixtral | 128 | 2.623 | 2.0 | 1.9 | 1.2 |
| Mixtral | 256 | 2.606 | 3.3 | 3.8 | 1.2 |
| Qwen3-MoE | 128 | 2.610 | 0.8 |  | 1.1 |
| Qwen3-MoE | 256 | 2.596 | 2.0 | 2.8 | 1.2 |
| OLMoE | 128 | 2.623 | 1.1 |  | 1.2 |
| OLMoE | 256 | 2.616 | 2.6 | 1.6 | 1.2 |
| Granite | 128 | 2.649 | 0.8 |  | 1.1 |
| Granite | 256 | 2.641 | 1.5 | 2.7 | 1.3 |
| gpt-oss | 128 | 2.613 | 1.7 |  | 1.3 |
| gpt-oss | 256 | 2.584 | 2.3 | 3.3 | 1.5 |
| Qwen3.5 | 128 | 2.625 | 1.7 | 1.4 | 0.9 |
| Qwen3.5 | 256 | 2.623 | 2.1 | 1.8 | 0.8 |
| Gemma 4 | 128 | 2.669 | 1.3 | 0.8 | 0.8 |
| Gemma 4 | 256 | 2.619 | 4.5 | 2.0 | 0.7 |

Qwen3-Next computes the same as Qwen3.5 at these sizes. Twelve of the exports with a weight of 0.03 were loaded in bfloat16, and all had the job's loss within 0.04%. In the records, the build `fixed` has that weight, and `T_PULL` gives a trial's.

With so small a batch, each of 256 experts gets eight assignments a step, and capacity itself [costs loss](k10-loss-above-an-auxiliary-loss.md).
The job that first collapsed has two layers of width 64 and 8,192 tokens a step. On our text and with a weight of 0.03, it ended at 1.829 against the auxiliary loss's 1.824, with a longest row of 2.1.

Saved jobs keep the fault with their bits. A fork takes the fix if 16384 is added to its `rules`, and should begin before the rows grew, since nothing but weight decay shortens them.

**Tests.** `python/tests/test_learned_bias.py` builds an expert whose tokens point away from the mean. In both engines it runs away without the rule, and not in a new job or in a fork with the rule.
A second test has an export that is level without its bias.
