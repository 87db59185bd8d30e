# C11: An export's tokenizer began every prompt with a token that training never saw

**How it showed.** With a tokenizer of Llama 3.1 or in the style of Llama 2, the export encoded a text with a BOS token that was nowhere in the data.

**Cause.** Tokenizing leaves out the post-processor, and the export copied `tokenizer.json` with it.

**Fix.** The export leaves out the post-processors that add tokens, unless the data begins with the token that they put first, as token files may. Sources of conversations
count only if there are no others, since a chat template adds its own tokens. This is decided at export, so it holds for existing data sets and changes no digest.

**Test.** `test_an_export_encodes_text_as_its_data_has_it` in `python/tests/test_data.py`, for text and for token files that have the token.

**Cost.** With such a tokenizer, an export reads the first page of each source, and its `tokenizer.json` is no longer a copy of the given file.
