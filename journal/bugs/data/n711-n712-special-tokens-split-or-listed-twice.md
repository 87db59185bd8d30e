# N711 and N712: other tokens than in transformers, where special tokens are split or listed twice

**How it showed.** An independent tester of the fix for N602 compared a prepared tokenizer with that of transformers. They differed with `split_special_tokens` and a special token (N711), and where two files had different `additional_special_tokens` (N712).
The author found by reading that an export could set `split_special_tokens` itself, for a tokenizer with special tokens but none that ends a text.

**Cause.** A `tokenizer.json` cannot say that special tokens are split, so they were kept whole. All four lists of special tokens were merged, of which transformers heeds only some.

**Fix.** A folder that has special tokens and asks to split them is refused, and an export that has special tokens never asks for it. The lists are chosen as in transformers 5.

**Test.** `test_special_tokens_are_never_split` and `test_only_the_lists_of_special_tokens_that_transformers_heeds_count` in `python/tests/test_data.py`.

**Cost.** The key must be removed from such a folder. The export of a tokenizer with special tokens but none that ends a text names no `eos_token`, which lm-eval needs.
