# Y19: in a large model, `torch._foreach_mul_` on the experts was lost

**How it showed.** An expert started with twice the norm that `model()` gave it.

**Cause.** Deferred tensors in a list, or among further outputs, were replayed, and the operation wrote to those copies.

**Fix.** The usual `_foreach_` operations are recorded for each tensor. Any other write that is not recorded is refused by the operation's
name.

**Tests.** `test_experts_without_memory_get_all_that_model_wrote_to_them` and
`test_a_write_to_experts_without_memory_that_is_not_recorded_is_refused` in `python/tests/test_model_adapter.py`.

The review's case expects a refusal or the very norm of a small model, 3.10. It now gets 3.07, half of the 6.14 that it got before, because
a large model's random values are other draws. The project's test has no random values, and demands equal bits.

**Cost.** None.
