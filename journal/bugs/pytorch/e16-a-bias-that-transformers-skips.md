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

**Test.** `test_a_router_with_an_input_of_its_own_is_steered_only_with_consent`.

**Cost.** New jobs of that kind need the key.
