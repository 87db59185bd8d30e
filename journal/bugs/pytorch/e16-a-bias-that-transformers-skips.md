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

Absorbing in every step would close the gap, and has not been built. The workers would have to send the sums of the router's own input. Its squared mean was 0.18 to 0.47 here, which is below the floor of 1 that absorbing assumes.

**Absorbing in every step works in a replica, and is still not built.** `bench/absorb_own_input.py 1 2 3` trains the stock class at the same sizes, and absorbs along the mean of each router's own input.
Gemma's input has a squared length of 1 and not of `hidden`, so the floor must shrink alike. These are held-out losses with the bias and without it.

| Seed | Added, as today | Absorbed, floor 1 | Absorbed, floor `1 / hidden` |
|---|---|---|---|
| 1 | 2.426, 2.535 | 2.408, 2.416 | 2.428, 2.428 |
| 2 | 2.348, 2.453 | 2.385, 2.421 | 2.372, 2.372 |
| 3 | 2.419, 2.478 | 2.395, 2.427 | 2.358, 2.361 |
| Over capacity without the bias | 62 to 65% | 23 to 33% | 7 to 17% |

With the lower floor, dropping the rest of the bias costs 0.05% where it cost 3.8%, and training is no worse within the noise of three seeds. A job would evaluate without the bias, and so have its export's loss exactly.
To build it, `Observer.matrix_of` must accept a linear layer with another input, the worker must send that input's sum and squared length with its scores, and the floor must follow that length.
Saved jobs, frozen routers and optimizers with master weights would keep the gap.

**Test.** `test_a_router_with_an_input_of_its_own_is_steered_only_with_consent`.

**Cost.** New jobs of that kind need the key.
