# N602: `data prepare` ignored tokens that only the files beside a `tokenizer.json` declare

**How it showed.** An independent tester of the clients and connectors declared `<|im_start|>` and `<|im_end|>` only in `tokenizer_config.json`. transformers gave one token for each, and the data set held their spelling.

**Cause.** Added tokens were taken from `tokenizer.json` alone.

**Fix.** The data set's `tokenizer.json` gets what transformers would add from `added_tokens_decoder`, `added_tokens.json` and the special tokens, with their options for matching.
A new token that has no number, or not the next free one, is refused, because its number would depend on the order in which transformers adds tokens.

**Test.** `test_tokens_that_only_the_files_beside_a_tokenizer_declare_are_added` in `python/tests/test_data.py`, for both layouts of the files.

**Cost.** Such folders give other tokens and another digest, so `docs/guide/data.md` lists them among the data sets to prepare again. A complete `tokenizer.json` keeps its bytes.
