# N979: rarer classes of tokenizer may still split text otherwise

**How it showed.** The author, while fixing [N971](bug-n971-long-numbers-and-other-classes.md). A folder that names `CohereTokenizer`, and whose `tokenizer.json` has Llama 3's rules, gives other tokens than `AutoTokenizer`.

**Cause.** Each class of transformers builds its normalizer and pre-tokenizer in Python, and `data prepare` runs no Python.

**What was tried.** The rules of six classes are written out, and are compared with transformers by tests. Each further class needs its own, which must then follow transformers.
To refuse every other class would also refuse the folders that agree with theirs, as any does that transformers has saved. [A narrower refusal](bug-n736-n737-llamas-class-of-tokenizer.md) has done that before.

**Test.** `test_a_file_that_splits_text_otherwise_than_a_rarer_class_gives_the_tokens_of_transformers` in `python/tests/test_tokenizer_folders.py` is expected to fail.
