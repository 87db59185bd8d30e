# Y12: in a stock class, `lm_head` returned zeros to the user's hooks

**How it showed.** A logit lens in every fifth step logged 1/256, and a late loss on the head's weight failed the job with a wrong cause.

**Cause.** The head was computed in blocks, apart from the model, if one traced pass called it once.

**Fix.** That short cut, and the sparse embedding, are taken only if no module has a hook, or a class or a method of the user's.

**Tests.** `test_a_hook_in_a_stock_class_may_use_its_head_in_any_step` in `python/tests/test_own_models_at_length.py`.

**Cost.** Such models hold their logits whole, as hand-written ones do, and get other bits. The time was not measured.
