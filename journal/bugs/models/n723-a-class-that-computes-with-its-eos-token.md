# N723: an export overwrote an `eos_token_id` that the model computes with

**How it showed.** An independent tester trained Qwen4-MoE with `ple_layer_ids`, and an `eos_token_id` other than the data's end-of-text token. The stock class loaded the export as a model whose logits differed by 0.5.
`init.path` likewise accepted a folder with another id.

**Cause.** Export and import took that key to matter only for generation. Qwen4's n-gram embedding uses it to keep documents apart. Among the classes with experts, only Qwen4-MoE and Qwen4-Exp read it in their modelling code.

**Fix.** If `ple_layer_ids` is set, `config.json` keeps the model's id, and `init.path` compares it. The data's token is then `trimtab.end_of_text` there, and the program writes it to a `generation_config.json`.

**Tests.** `test_a_class_that_computes_with_its_eos_token_keeps_it` in `python/tests/test_loaded_exports.py`, and `the_end_of_sequence_token_counts_only_if_the_model_computes_with_it` in `crates/model/src/weights/same_config.rs`.

**Cost.** An earlier export of such a model has the wrong id, and a new job refuses it until `config.json` is mended or the job is exported again. An earlier program writes no `generation_config.json`.
