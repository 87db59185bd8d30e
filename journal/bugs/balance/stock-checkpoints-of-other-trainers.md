# A steered model of another trainer cannot load a stock checkpoint (TB3, open)

**Found by** an independent tester of the connectors, a model.

**How it showed.** Megatron's `dist_checkpointing.load` and torchtitan's `dcp.load` failed with a missing key of `router.steering`.

**Cause.** Both plan their reads from the model's keys, and fail before `_load_from_state_dict` can fill in the missing ones.

**Fix.** None has been tried. Each loader would have to be told that those keys are optional. Their own options for partial loads were not tried either.

**Test.** `test_a_steered_model_loads_a_stock_checkpoint` is expected to fail.
