# Y16: `steer` did not go on exactly after saving

**How it showed.** HYV3 lost its controller, Zaya a part of its bias, and after one short window of accumulation every `state_dict()` left
out an open step.

**Cause.** The router's matrix was looked for only under the router's own path. Zaya's class changes its bias on loading. The routers
counted passes, and knew nothing of the optimizer.

**Fix.** The matrix is looked for under any name in its layer, and the class's own bias is read again. Any optimizer's step ends an open
step of the routers of `steer`, and `Router.finish_step` does so for other trainers. Ending it in `state_dict()` would hang where only one
rank saves.

**Tests.** `test_a_class_that_renames_its_router_or_resets_its_bias_goes_on_exactly` and
`test_an_optimizers_step_after_fewer_passes_ends_the_routers_step` in `python/tests/test_torch_steer_goes_on.py`.

**Cost.** Under `steer`, `micro_batches` can no longer span several steps of an optimizer.
