# N726 and N733: `train()` removed `steer` from a loaded model, and `to_empty` left its state uninitialised

**How they showed.** An independent tester steered a Qwen3.5-MoE and a Laguna from `from_pretrained`. After the first `model.train()` nothing was balanced or projected, and `over_capacity()` said 0 (N726).
A model that was steered on the meta device had any values in its routers after `to_empty` and `init_weights` (N733).

**Cause.** `steer` and `project_routers` replace a router's `forward`. At each change of mode, transformers resets that for every module that may get a fused kernel, as those two routers may. And its `init_weights` does not know a `Router`.

**Fix.** The hook that runs before the router's block puts our `forward` back if it is gone, or if a kernel has taken its place. Another library's wrapper is left alone. A `Router` resets itself when it leaves the meta device, as `Experts` does.

**Tests.** `test_a_loaded_model_stays_steered_and_projected_when_its_mode_changes` and `test_a_model_that_is_steered_on_the_meta_device_has_new_routers_after_to_empty` in `python/tests/test_torch_steer_goes_on.py`.

**Cost.** A steered or projected router runs its class's code, and never a fused kernel. The case with such a kernel needs a GPU and the Hub, and was not run.
