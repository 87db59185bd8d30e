# N739 and N745: two more ways to lose what `steer` had set up

**How they showed.** An independent tester of the fixes of [N726 and N733](n726-n733-steering-that-was-removed-or-left-empty.md) called `train()` between `steer` and `project_routers`, and the earlier of the two was lost (N739).
On the meta device, the bias of `steer(model, checkpoint=...)` was zero after `to_empty` (N745).

**Cause.** The second call found no wrapper to call, since that was put back only before the next pass. And a router that left the meta device reset itself, whatever it had been given.

**Fix.** A router keeps one list of our wrappers, which are put back before another is added. A `Router` keeps the checkpoint's state until it leaves the meta device, and loads it then.

**Tests.** `test_a_loaded_model_is_steered_and_projected_if_its_mode_changes_in_between` and `test_a_checkpoint_that_is_given_on_the_meta_device_is_there_after_to_empty` in `python/tests/test_torch_steer_goes_on.py`.

**Cost.** None. On the meta device, a bias that the model has of its own still comes with its weights.
