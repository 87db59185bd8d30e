# Y9: an optimizer that moved a tensor within its state had that state corrupted

**How it showed.** A list of past gradients held the newest one in every entry.

**Cause.** The leaves were views of the saved words, and were written back one by one over views that were still to be read.

**Fix.** Every value that is not in its own place is copied before any is written.

**Tests.** `test_an_optimizer_may_move_a_tensor_within_its_state` in `python/tests/test_own_models_at_length.py`.

**Cost.** One copy of each such value in an update.
