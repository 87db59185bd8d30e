# E16. Stock transformers routed an export without its bias

**Found by** the project's own tests.

**How it showed.** An export of Gemma 4 had another loss than its job, which only `export` mentioned, after the training.

**Cause.** Its routers cannot absorb the bias, and the class has no place for one.

**Fix.** The trial refuses to steer such a model without `torch.allow_added_bias`.

**Test.** `test_a_router_with_an_input_of_its_own_is_steered_only_with_consent`.

**Cost.** New jobs of that kind need the key.
