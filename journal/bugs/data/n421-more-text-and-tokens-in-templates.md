# N421: A chat template still differed from transformers in a few filters and tokens

**How it showed.** In an attack on the fixes of [N262](n262-text-in-templates.md) and [N263](n263-tokens-and-templates-of-a-tokenizer.md), these differed from `apply_chat_template`, with exit status 0:

- `text | e | trim | e` escaped twice, which the fix of N262 had caused. So did `indent` in the place of `trim`.
- A sum with the result of `safe` or `e` was not refused if that had passed through `trim` or `string`, or came from `map('e')`.
- The filter `title` and `split(none)` had Rust's white space.
- A token of `extra_special_tokens` was empty unless its name ended in `_token`.
- A token that `special_tokens_map.json` set to null was printed, which the fix of N263 had caused.

**Cause.** The new filters dropped the mark of escaped text, and the others had been missed.

**Fix.** `trim`, `indent` and `string` keep the mark, and any word that names such a filter brings the second rendering. The others follow transformers' rules, in an export too.

**Tests.** In `python/tests/test_data.py`, `test_a_token_of_any_name_reaches_a_template_and_one_that_was_set_to_null_does_not`, and three more cases in each of the two tests of N262.

**Cost.** Such conversations get other tokens.

**What is refused, although transformers renders it.** Since N262, the length, a slice or a method of the result of `safe`. Also a tokenizer whose only template is `tool_use`, whose default one is in `additional_chat_templates`,
whose templates are a map, or whose `tool_use` template is not valid. Each ends with an error, and `--chat-template` gets past the last four.

**Attacked.** Of 18 more expressions with `e`, `split` and `title`, 16 gave the text of transformers, and two were refused: `e | reverse | e` and `rsplit`.
