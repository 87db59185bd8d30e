# Y17: `project_routers` projected the wrong vector

**How it showed.** With `optimizer.step(closure)` the router was 62% off. Gemma 4's router kept all of its response to its input's mean.

**Cause.** The hook ran before the closure's pass. The input was taken from the block, which for Gemma 4 is the whole layer.

**Fix.** A closure is wrapped, and the input is taken where it meets the router's matrix.

**Tests.** `test_a_step_with_a_closure_is_the_one_without` and `test_the_mean_is_that_of_what_meets_the_routers_matrix` in
`python/tests/test_torch_projection.py`.

**Cost.** The router's forward pass is no longer compiled, as under `steer`.
