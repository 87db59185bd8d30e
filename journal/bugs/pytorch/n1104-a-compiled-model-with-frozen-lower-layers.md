# N1104: a compiled model with frozen lower layers failed in its first step

**How it showed.** An independent tester trained only the experts, with `torch.compile`. The job failed, and said that the loss did not depend on an MoE layer.

**Cause.** If neither a layer's rows nor its gates need a gradient, nothing uses the results of the operator that hands the gradient to the experts. The compiler removed it.

**Fix.** In that case the gradient of the tensor that anchors the layer in the graph is computed from those results. Other graphs are as they were.

**Test.** `test_experts_get_their_gradient_if_all_before_them_is_frozen` in `python/tests/test_compiled_passes.py`.

**Cost.** Such a layer takes one more small sum in each backward pass.
