# N264: A chat template still gave another text than in Python

**How it showed.** The fixes of [N262](n262-text-in-templates.md) and [N421](n421-more-text-and-tokens-in-templates.md) left `range`, an undefined value or a map's method as text, unprintable characters in a list that
the template itself has made, and the four digraphs that have a title case. An attack added `is sequence` of a slice, and `+` on the result of `safe` after a filter such as `upper`.
The author then compared random templates with transformers. Of 300, `27ee6b40` gave another text for 49, with exit status 0. For example, `schema.items` was the key and not the method,
the empty result of `select` was false, and some floats had another last digit.

**Cause.** minijinja follows Rust in its values and operators, and has its own rules for attributes and scopes. A caller can replace its filters, but none of those, so each fix could only remove the differences that someone had found.

**Fix.** `crates/data/src/prepare/jinja/` replaces minijinja. It has Jinja's lexer, grammar and scopes and Python's values, and no fallback: each filter, method and operator lists the types and arguments that it knows, and
refuses all others. Versions of Python differ in their Unicode, so the case or the `repr` of a character that came after Unicode 14 is refused too.
A `generation` block now notes its place, where it used to put two marks into the text, which removed those characters from a conversation that had them.

**Tests.** `python/tests/test_templates.py` compares 300 random templates with `apply_chat_template`, and has a case for each kind of difference.
`test_a_template_prints_a_range_and_a_digraph_as_python_does` in `test_data.py` was expected to fail, and now passes. Four sums with safe text there were refused, and must now give Python's text.
These ran once, with the interpreter called directly:

| Compared with Python 3.11 and Jinja 3.1.6 | Same text | Refused by us alone | Another text |
|---|---|---|---|
| 84,000 random templates, which use on purpose some of what is refused | 52,835 | 7,639 | 0 |
| The 256 chat templates in the packages of TRL and Axolotl, each on five conversations, with and without the generation prompt | 1,938 | 0 | 0 |

The remaining cases are errors in Python. Four of those were rendered here: two sums that start with a text, which are now refused, and two flags beyond 32 bits.
On two conversations each, the published templates give the same tokens and masks as under `27ee6b40`, wherever that accepted them. The case, the `repr` and the white space of each of 85,250 characters, and the text of 100,000 floats, were the same or refused.

**Cost.** We keep about 2,700 lines in place of a library and 400 lines that corrected it. What the list below has is refused, though minijinja rendered much of it rightly; none of those 256 templates needs it.
Preparing 10,000 conversations with tools and Qwen3's template took 16 s of CPU in place of 14 to 15, in two runs of a development build on a busy machine.
A conversation that was rendered wrongly gets other tokens, so its data set should be prepared again.

**What is not rendered.**

- `call`, `include`, `import`, `extends`, `block`, `autoescape`, recursive loops, and a `generation` block whose text is stored or filtered;
- rare filters and methods, such as `groupby`, `batch`, `truncate`, `wordwrap`, `pprint` and `zfill`, and most widths and alignments in formats;
- a method, a generator or a namespace as text, and a second use of the result of `map` or `select` without `list`;
- a value of over 256 MiB, or one that is nested more than 256 deep;
- the case of a character that is newer than Unicode 14, or a printed list or map that holds one, since versions of Python differ in those. `tojson` takes any character.
