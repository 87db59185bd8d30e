# N263: A tokenizer's template for tools, and most of its special tokens, were ignored

**How it showed.** In the same attack as [N262](n262-text-in-templates.md), `pad_token`, `unk_token`, `sep_token` and `image_token` were empty in a template. So were `bos_token` and `eos_token` if only `special_tokens_map.json` named them.
A tokenizer with a template named `tool_use` had all its conversations rendered with the default one, which leaves the tools out.

**Cause.** `data prepare` read two tokens and one template from a tokenizer's files.

**Fix.** It reads them as transformers does. The data set keeps the tokens that its templates use, and the template for tools, and an export's tokenizer has them too.

**Test.** `test_all_of_a_tokenizers_special_tokens_and_its_template_for_tools_are_used` in `python/tests/test_data.py`, for both layouts of the files.

**Cost.** `dataset.json` has two more keys, but only if they are needed. Such conversations get other tokens, so `docs/guide/data.md` lists them among the data sets to prepare again.

**Attack.** Somebody else compared twelve more layouts of the files, each with and without tools, and two gave other tokens ([N421](n421-more-text-and-tokens-in-templates.md)).
