# N968: three sound models were refused with a false cause

**How it showed.** An independent tester wrote an optimizer that keeps the last gradient, as MARS does, a layer that calls `torch.func.grad`, and an embedding with `SparseAdam`.

**Cause.** The optimizer that the trial keeps for comparison was given one tensor, which each step overwrote. The trial measures activations with hooks, under which `torch.func.grad` does not run. A job's gradients are dense.

**Fix.** That optimizer gets a new tensor in each step. Where those hooks are refused, the trial counts the tensors that the forward pass makes. `SparseAdam` is refused by name, with what to use instead.

**Tests.** `test_a_sound_model_matches_plain_pytorch_or_is_told_the_true_cause` in `python/tests/test_what_a_job_gives.py`.

**Cost.** The memory that is planned for a model with `torch.func.grad` is an upper bound.
