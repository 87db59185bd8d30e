# N980: a Qwen3.5 folder got Qwen2's rules for splitting text

**How it showed.** An independent tester prepared Hindi text with a Qwen3.5 folder that names `Qwen2Tokenizer`, and got 55 tokens where transformers gives 20. The fix of [N971](n971-long-numbers-and-other-classes.md) caused it, and no release had it.

**Cause.** `data prepare` trusted the class that the folder names. For seven types of model, `AutoTokenizer` takes the type's class instead.

**Fix.** So does `data prepare`.

**Tests.** `test_the_class_of_a_type_whose_folders_name_a_wrong_one_splits_the_text` in `python/tests/test_tokenizer_folders.py`. It takes the types from transformers.

**Cost.** None was measured. transformers also overrules the class of a few repositories by their names on the Hub, which a folder does not have.
