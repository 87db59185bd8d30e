# N262: A chat template treated some text otherwise than Python does

**How it showed.** An attack on the fix of [N133](n133-null-keys-and-reasoning.md) gave 70 expressions 26 values each, and compared `data prepare` with `apply_chat_template`. These differed, with exit status 0:

- `is sequence` was false for texts and maps, and `documents` was undefined where it should be `None`.
- `trim`, `strip`, `split`, `splitlines` and `indent` had other white space and line ends. `title`, `escape`, `pprint` and the sorting of capitals outside ASCII differed too.
- A list or map that was printed kept characters that Python escapes, such as the no-break space.
- Text that was added to the result of `safe` was not escaped.

**Cause.** minijinja follows Rust in these, and not Python.

**Fix.** `python_text.rs` has Python's rules for them. `pprint`, and `+` on the result of `safe` or `escape`, are errors, so the conversation is refused.
A template with those two filters is rendered a second time to find such a sum. A first version gave their results a type of their own in the only rendering, which broke `==` and `in`.

Some differences remain in what no sound template prints: `range`, an undefined value or a map's method as text, unprintable characters in a list that the template itself has made, and the four digraphs that have a title case.

**Tests.** `test_a_template_treats_text_as_python_does` and `test_a_template_that_would_give_another_text_than_in_python_is_refused` in `python/tests/test_data.py`.

**Cost.** Such conversations get other tokens, so `docs/guide/data.md` lists them among the data sets to prepare again. A template that adds to the result of `safe` is refused even if nothing would have been escaped.

**Attack.** Somebody else compared about 130 more expressions with transformers, which found [N421](n421-more-text-and-tokens-in-templates.md) and two more cases of [N264](n264-rare-values-in-templates.md).
