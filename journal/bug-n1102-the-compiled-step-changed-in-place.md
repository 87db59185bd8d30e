# N1102: under `torch.compile`, `step -= warmup` changed the step for later callers

**How it showed.** An independent tester wrote `step = current_step()` and then `step -= 2` in each layer. Compiled, each layer got a smaller step than the one before, and wrong steps were saved.

**Cause.** All calls of a compiled pass returned the same tensor. The trial's stand-in was a new one each time.

**Fix.** Each call returns a copy.

**Test.** `test_a_layer_may_count_down_from_the_step_in_place` in `python/tests/test_compiled_passes.py`.

**Cost.** A saved job with such code goes on with the right step, and so not as it would have before.
