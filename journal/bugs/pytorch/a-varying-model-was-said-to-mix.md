# A model that varies was said to mix sequences

**Found by** `test_hostile_code_reaches_nothing_and_fails_alone`, which failed in one of two full runs.

**How it showed.** A model that scales its logits by a small random factor failed with "mixes sequences", in place of "not reproducible".

**Cause.** Only the check of two sequences asked whether the model repeats itself before it blamed mixing. Small noise can pass that check by chance, and the new check of many sequences' gradients then found it.

**Fix.** All three comparisons of short passes ask that first, through one function.

**Test.** That test, whose noise is random. Nothing forces the order.

**Cost.** Three more short passes before a refusal.
