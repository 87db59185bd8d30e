# N1232: a token with `rstrip` swallowed an added token of white space

**How it showed.** An independent tester compared documents with `AutoTokenizer`. It gave two tokens for `<|end|>\n\n`, and `data prepare` gave one.

**Cause.** Version 1 of the tokenizers library looks for the next added token after the stripped white space. Version 0.23, which transformers uses, looks from the token's own end.

**Fix.** A tokenizer that has both kinds of token encodes documents with version 0.23, as all do conversations.

**Test.** `test_a_token_that_strips_white_space_keeps_an_added_token_in_it` in `python/tests/test_data.py`.

**Cost.** Such a tokenizer encodes at [that version's speed](../../decisions/data/tokenizing.md), which is about forty times lower. Others are unchanged.
