# Absorbing the bias made a few experts run away

**Found by** [a study of loss](../../decisions/balance/lower-loss.md#absorbing-makes-a-few-experts-run-away). [Gemma 4](../pytorch/e16-a-bias-that-transformers-skips.md#how-it-was-built) had a fix, and no other router.

**How it showed.** With top-1 or top-2 of 32 experts and a rate of 0.01, in all twelve runs, some expert's bias ended below −0.83, and some router's row at a length of 21 to 62. An ordinary row has 1 to 3.
No job dropped an assignment or diverged. Top-8 of 64 at the usual rate did not show it.

**Cause.** An expert that is lowered along the inputs' mean keeps the tokens that point away from it. For those each further offset is a rise, so the controller asks for another.

## The options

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

Over all 20 pairs, the second form's loss is −0.12% ± 0.14, and its worst pair is +1.05%. `bench/runaway_study.py` makes these runs, and [the records](../../../bench/records/balance/runaway.jsonl) have each.

## The fix

The second form is rule 16384, in both engines. It changes only what a token chunk adds to the gradient, so the gradient log replays as before, and the probe needed no field.
Gemma's fit added its products one by one in 64 bits. The rule takes three vector passes over the router's input, whose cost was not timed. The old sums stay for the jobs that began with them.

## What remains

**The fit bounds the growth, and does not end low biases.** We had expected it to. In the one run that we took apart, an expert's bias fell to −0.39 and its row grew to 8.5, with tokens that pointed away from the mean. Its bias then came back to zero.
With 256 experts the rows are only 40% shorter, and with `logits`, which is off by default, hardly at all. We have not found out why. No run was long, and none began from published weights. Saved jobs keep the fault.

**Tests.** `test_a_busy_expert_whose_tokens_point_away_from_the_mean_does_not_run_away` builds such an expert, and shows the fault without the rule in both engines. `chunks_without_an_experts_tokens_do_not_outvote_the_one_that_has_them` tells the two forms apart.
A first test trained a small job on one package's source, and was dropped because that job had no runaway with or without the rule.
