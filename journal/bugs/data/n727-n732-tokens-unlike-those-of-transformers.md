# N727 and N732: `data prepare` gave other tokens than transformers for Llama 2's layout, and in long Chinese documents

**How they showed.** An independent tester used a folder that names `LlamaTokenizer` and has Llama 2's normalizer. Conversations got an extra `▁` after every special token (N727).
With Qwen's pattern, a long document without spaces had about one split token in each 64 KiB (N732).

**Cause.** That class takes only the vocabulary from `tokenizer.json`, and marks the start of a text in its own way. Text without spaces was cut before a line break, which the patterns of Qwen and Llama 3 join with the stop before it.

**Fix.** The data set's `tokenizer.json` gets the class's pre-tokenizer, by `legacy` and `add_prefix_space`, if the model's type is `llama` or is not given. For Mistral, Mixtral, Phi-3 and Jamba, `AutoTokenizer` takes the file as it is, and so does trimtab.
Any other type is refused, with the advice to save the tokenizer again. Text without spaces is cut after a letter that white space or a stop follows. The sample for training a BPE is cut as before.
[N735](n735-a-cut-within-a-token.md) and [N736](n736-n737-llamas-class-of-tokenizer.md) have since replaced both rules.

**Tests.** `test_a_folder_in_the_layout_of_llama_2_gives_the_tokens_of_its_class` and `test_a_long_document_without_spaces_has_the_tokens_of_transformers` in `python/tests/test_tokenizer_folders.py`.

**Cost.** Such data sets get another digest, so `docs/guide/data.md` lists them among those to prepare again. Other classes that build their own pre-tokenizer were not compared with their published files.
