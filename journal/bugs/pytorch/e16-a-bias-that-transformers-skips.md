# E16. Stock transformers routed an export without its bias

**Found by** the project's own tests.

**How it showed.** An export of Gemma 4 had another loss than its job, which only `export` mentioned, after the training.

**Cause.** Its routers cannot absorb the bias, and the class has no place for one.

**Fix.** The trial refuses to steer such a model without `torch.allow_added_bias`.

**What stays, and why.** With that key, the export has another loss in stock transformers. For a frozen router no fix exists, since the class has no other place for a bias than weights that must not move.

For Gemma 4, the bias was folded into the routers at export, along the mean of each router's own input. This was a prototype with `steer`: two layers of 32 experts, hidden 64, and 150 steps of 1,024 bytes of Python source. It closes only 70% of the gap, so it was not kept.

| Seed | With the bias | Without it | Folded in |
|---|---|---|---|
| 1 | 2.251 | 2.324 | 2.273 |
| 2 | 2.322 | 2.366 | 2.335 |

The squared mean of the router's own input was 0.18 to 0.47 here, which is below the floor of 1 that absorbing assumes.

**Absorbing in every step was then tried in a replica.** `bench/absorb_own_input.py 1 2 3` trains the stock class at the same sizes, and absorbs along the mean of each router's own input.
Gemma's input has a squared length of 1 and not of `hidden`, so the floor must shrink alike. These are held-out losses with the bias and without it.

| Seed | Added, as today | Absorbed, floor 1 | Absorbed, floor `1 / hidden` |
|---|---|---|---|
| 1 | 2.426, 2.535 | 2.408, 2.416 | 2.428, 2.428 |
| 2 | 2.348, 2.453 | 2.385, 2.421 | 2.372, 2.372 |
| 3 | 2.419, 2.478 | 2.395, 2.427 | 2.358, 2.361 |
| Over capacity without the bias | 62 to 65% | 23 to 33% | 7 to 17% |

With the lower floor, dropping the rest of the bias costs 0.05% where it cost 3.8%, and training is no worse within the noise of three seeds. A job would evaluate without the bias, and so have its export's loss exactly.

## How it was built

The trial accepts a linear layer with another input, if it lies within the router's forward pass. The probe then has `routers_have_own_inputs`, and the workers send that input with the scores.
A saved job lacks the field and keeps its bits, so no rule was needed. Each token counts in the sums as its input's root mean square, which gives the floor of `1 / hidden` with no further sum.

**The replica's three seeds had hidden a runaway.** In the first real jobs, one expert's bias fell to −0.88, its router's row grew from a length of 0.4 to 76, and the second seed diverged in step 143.
The test of the export's loss had passed, since that is equal by construction. We explain it as [guessed before](../../decisions/balance/lower-loss.md#absorbing-makes-a-few-experts-run-away): an expert that is lowered along the mean keeps
the tokens that point away from it, and for those each further offset is a rise. So each offset is now weighed by what the expert's own tokens gain of it, from −1 to 1, and that ended the runaway.
We had first sent only the input's sums, but this needs each token's.

These are real jobs at the replica's sizes, on Python source with a vocabulary of 512. A subclass, which the trial does not let absorb, stands for the added bias. "Over" is the share of held-out assignments that stock routing puts above a capacity factor of 1.25.

| Bias | Seed | The job's held-out loss | In stock transformers | Over, % | Longest row of a router |
|---|---|---|---|---|---|
| Added | 1 | 4.5483 | 4.5791 | 50.7 | 0.63 |
| | 2 | 4.3055 | 4.3471 | 43.2 | 0.60 |
| Absorbed, unweighed | 1 | 4.5710 | 4.5710 | 13.8 | 55 |
| | 2 | Diverged | | | 76 |
| **Absorbed, weighed** | 1 | 4.4260 | 4.4260 | 5.0 | 0.50 |
| | 2 | 4.3095 | 4.3095 | 6.7 | 0.56 |
| | 3 | 4.3122 | 4.3122 | 5.9 | 0.57 |

The first seed's gain over the added bias is probably chance, since the second has none. These runs are short, and no published Gemma 4 was trained. Saved jobs, frozen routers and optimizers with master weights keep the gap.

**Tests.** `test_a_router_with_an_input_of_its_own_has_the_jobs_loss_in_transformers`, `test_routers_that_cannot_absorb_are_steered_only_with_consent` and `a_busy_expert_is_lowered_for_its_own_tokens_even_if_they_point_away_from_the_mean`.

**Cost.** One more copy of each layer's input from the worker to its host, which was not timed. Jobs whose routers cannot absorb need the key.

`bench/absorb_own_input.py` has since been deleted. Commit `4a595146` still has it.
