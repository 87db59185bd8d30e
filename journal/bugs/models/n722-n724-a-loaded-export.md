# N722 and N724: a loaded export stopped at the wrong token, and lost its bias when it was saved

**How they showed.** An independent tester loaded exports of own models with `Job.load()` and `trimtab.torch.from_pretrained`. Mixtral's `generate` stopped at the first quotation mark, and Qwen3-MoE's never stopped (N722).
After `save_pretrained`, with or without `steer`, a class with no bias of its own had logits that differed by 4 (N724).

**Cause.** The loader builds the model with `model()`, which gives it the class's `eos_token_id`, and did not read the export's. It kept an added bias in a closure, which is in no `state_dict`.

**Fix.** The loader gives the export's token to each `generation_config` in the model. An added bias is the buffer `steering.bias` of its router, as in the export, and `steer` takes it over.

**Tests.** `test_generation_stops_at_the_datas_end_of_text`, `test_the_added_bias_survives_save_pretrained` and `test_a_copy_has_its_own_added_bias_and_keeps_it_in_float32` in `python/tests/test_loaded_exports.py`.

**Cost.** The `state_dict` of such a model has one more key for each router, which a stock model's strict `load_state_dict` refuses. A router that has an attribute `steering` of the user's keeps its bias outside `state_dict`.
