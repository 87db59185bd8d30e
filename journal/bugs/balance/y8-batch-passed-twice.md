# Y8: under `steer`, a batch that was passed twice was recomputed with the wrong routes

**How it showed.** With activation checkpointing, a second pass of the same batch before `backward` changed the gradient by 3 to 5%.

**Cause.** A pass was known by its scores alone, which are equal in the first layer, and the newest was taken.

**Fix.** Among equal fingerprints, the last pass that began before the running node of the graph is taken, by autograd's sequence numbers.

**Tests.** `test_a_batch_that_is_passed_twice_is_recomputed_with_each_passs_routes` in `python/tests/test_torch_steer_goes_on.py`.

**Cost.** None that was measured.
