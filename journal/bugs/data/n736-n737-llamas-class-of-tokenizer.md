# N736 and N737: folders that name Llama's class of tokenizer

**How they showed.** An independent tester of the fix of [N727](n727-n732-tokens-unlike-those-of-transformers.md) found that it refused Phi-3.5-MoE's layout, which the release before had tokenized correctly (N736).
Tokens still differed from those of `AutoTokenizer` for a Metaspace pre-tokenizer that disagrees with `legacy`, for `CodeLlamaTokenizer`, and for a class that only `config.json` names (N737).

**Cause.** That fix knew five types of model, one class and one layout.

**Fix.** `data prepare` decides as `AutoTokenizer` does. It takes the file as it is if that is byte-level, or if transformers has no class of tokenizer for the type of model. Otherwise either class's own pre-tokenizer replaces the file's. Nothing is refused.

**Tests.** `test_a_folder_that_names_llamas_class_gives_the_tokens_of_transformers`, the one for Code Llama beside it, and the cases for `phimoe`, in `python/tests/test_tokenizer_folders.py`. Another test there compares the list of types with that of transformers.

**Cost.** The list must follow transformers. Such data sets get another digest, so `docs/guide/data.md` lists them among those to prepare again. A folder's own code for its tokenizer is still not run.
