# N1127: with GLM's template, nothing that ends a tool call or an earlier answer had a loss

**How it showed.** An independent tester fine-tuned on tool calls with GLM's layout. The export repeated the end of a call without stopping.

**Cause.** That template closes no answer. The model ends one by writing the token that opens the next turn, which lay outside the mask.

**Fix.** `data prepare` renders a short conversation to see whether anything closes an answer. If not, the special tokens that open a user's and a tool's turn are targets where they follow one.
`dataset.json` lists them as `turn_openers`, and exports stop generating at them. A template with `{% generation %}` blocks keeps its mask, and [N1233](n1233-blocks-that-open-the-next-turn.md) gave it the stop tokens.

**Test.** `test_an_answer_that_nothing_closes_ends_with_the_token_that_opens_the_next_turn` in `python/tests/test_tokenizer_folders.py`.

**Cost.** Such data sets get another digest, so `docs/guide/data.md` lists them among those to prepare again. The new key itself is [no part of the digest](../upgrades/n1234-two-digests-of-one-data-set.md).
