# MD3, MD6. A name on the hub gave other weights and templates than its files

**Found by** an independent tester of published models, a model.

**How it showed.** Stale shards were trained in place of `model.safetensors`, an adapter was left out, and tools were missing from every prompt.

**Cause.** The fetch and `upcycle` shared a list of files that the readers of folders had outgrown.

**Fix.** The tokenizer's reader names its own files. The fetch takes the single file of weights first, as transformers does, and also `adapter_config.json`. An export keeps its base's `tool_use` template, which it also lost.

**Test.** `test_hub.py` and `test_every_route_to_a_model_gives_the_tokens_of_transformers`.

**Cost.** A model with an adapter is refused only after its weights are fetched.
