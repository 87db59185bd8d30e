# N982: a buffer beside a weight was refused, and a view that only evaluation reads was not

**How it showed.** An independent tester split one tensor into a frozen buffer and a trained parameter, which the fix of [N977](n977-a-view-of-a-weight.md) refused. A view of a weight that only evaluation reads was still admitted, and the held-out loss was 1.15 from plain PyTorch's.

**Cause.** The trial changed the whole of any tensor with a trained weight's storage, and then ran only training passes.

**Fix.** It changes only the values that lie within a trained weight, and runs an evaluation too.

**Tests.** `test_a_model_is_stopped_only_if_a_job_would_compute_otherwise` in `python/tests/test_sound_models.py`, in the cases of buffers and of an alias.

**Cost.** The trial has two more passes for each such tensor.
