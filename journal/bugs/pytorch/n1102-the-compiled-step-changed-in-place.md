# N1102: under `torch.compile`, `step -= warmup` changed the step for later callers

**How it showed.** An independent tester wrote `step = current_step()` and then `step -= 2` in each layer. Compiled, each layer got a smaller step than the one before, and wrong steps were saved.

**Cause.** All calls of a compiled pass returned the same tensor. The trial's stand-in was a new one each time.

**Fix.** Each call returns a copy.

**Test.** `test_a_layer_may_count_down_from_the_step_in_place` in `python/tests/test_compiled_passes.py`.

**Cost.** A compiled job with such code that an earlier version saved was trained with wrong steps, and does not go on after the upgrade: it stalls with "the model's self-test gives other bits". An independent tester saw this once. Its user can `fork` it, as the message offers, to go on from its weights with the right step, or train it again from the start. A compiled job that reads the step without changing it resumes with the same digests.
