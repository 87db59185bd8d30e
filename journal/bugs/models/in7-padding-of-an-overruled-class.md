# IN7. An upcycled DeepSeek-R1-Distill-Llama padded on the other side

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** transformers pads that model on the right, and padded its upcycled folder on the left.

**Cause.** transformers overrules the class by the repository's name. Splitting text followed that, and the side of padding did not.

**Fix.** One function finds the class for both, also for exports.

**Test.** `test_a_class_that_is_overruled_does_not_choose_the_side_of_padding`.

**Cost.** None.
