# N979: rarer classes of tokenizer split text otherwise than `data prepare` did

**How it showed.** The author, while fixing [N971](n971-long-numbers-and-other-classes.md). A folder that named `CohereTokenizer`, and whose `tokenizer.json` had Llama 3's rules, gave other tokens than `AutoTokenizer`.
Independent testers saw the same with Qwen3.5 folders, and with Qwen2 folders that have an `auto_map`.

**Cause.** Each class of transformers builds its normalizer, its pre-tokenizer and its model's options in Python, and `data prepare` runs no Python. The rules of six classes were written out by hand,
without the options, such as `ignore_merges`. The class was also chosen otherwise than by `AutoTokenizer` if the folder named none, or had an `auto_map`.

**Fix.** `python/tests/tokenizer_classes.py` builds every class with each value of the keys that it heeds, and writes what it finds to `crates/data/src/prepare/classes.json`. `data prepare` chooses the class as `AutoTokenizer` does, and follows that table,
which replaces the written rules. It also heeds the class's default special tokens and `fix_mistral_regex`. A file that agrees with its class keeps its bytes.
A folder is refused if its class does not read `tokenizer.json`, or is for another kind of vocabulary, with which transformers fails or gives nonsense.

**Tests.** `test_every_class_that_is_followed_gives_the_tokens_of_transformers` and the six after it, and `test_the_table_of_classes_is_that_of_transformers`, in `python/tests/test_tokenizer_folders.py`.

**Cost.** The table must be written again for a new version of transformers, which that test demands. Data sets whose file disagrees with its class get another digest, so `docs/guide/data.md` lists them among those to prepare again.
The refused folders were taken as they were before, and the message says how to get that. A folder's own code is still not run.
