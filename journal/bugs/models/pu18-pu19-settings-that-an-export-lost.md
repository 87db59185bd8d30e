# PU18, PU19. An export lost a stop token and settings of the tokenizer

**Found by** an independent tester of other people's files, a model.

**How it showed.** A Qwen3.5 export no longer stopped at its base's token. `parse_response` failed on an export of Gemma 4.

**Cause.** The stop token was read only from the top of `config.json`. Six keys of `tokenizer_config.json` were kept, by a list.

**Fix.** The language model's stop token counts if the top has none. The list is turned round: every key is kept, unless the generic class would build another tokenizer with it. A named token is kept if `tokenizer.json` has it and the data name no other.
A list of special tokens gets the one spelling that both versions of transformers read. A job of an earlier release gets the further keys from its folder, if that still has the same `config.json`.

**Also tried.** G32 named RoBERTa's post-processor and GPT-NeoX's padding token. Twenty folders of five classes were compared with their exports, and all kept the padding token. Two differences remain.
In transformers 5, those two classes replace the post-processor of `tokenizer.json`, while an export keeps the file's. So a folder whose file contradicts its class gets the file's tokens around a prompt. A `bos_token` that only the class supplies has no name in the export.

**Test.** `test_the_tokenizer_keeps_every_setting_that_changes_no_token`, and the test of [PU17](pu16-pu17-the-older-key-of-rope.md).

**Cost.** A list of unnamed special tokens above 8 KiB is left out, as `tokenizer.json` marks them too. Submission reads the tokenizer once more.
