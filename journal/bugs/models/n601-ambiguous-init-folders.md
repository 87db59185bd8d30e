# N601: `init.path` loaded another model than transformers does

**How it showed.** An independent tester of the clients and connectors compared logits after an unchanged import. They differed by 7 to 10 for a folder with both `model.safetensors` and shards, for RoPE scaled under the older key `type`, and for `is_causal: false`.
A whole model beside a stale index was refused.

**Cause.** The index was preferred whenever there was one, and keys of `config.json` that trimtab did not read were ignored.

**Fix.** A stale index is ignored. A folder is refused if it has both kinds of weights, a tensor in two shards, an adapter, or `transformers_weights`.
For the built-in model, every key must be read or be known to change nothing, and other names of a key must agree with it.
For a job's own model, whose class says which keys it declares, four keys that transformers heeds in any class are compared too.

**Test.** `test_a_folder_that_was_written_twice_loads_as_in_transformers_or_is_refused` in `python/tests/test_hugging_face.py`, and the unit tests of `hugging_face.rs` and `same_config.rs` in `crates/model`.

**Cost.** A harmless key that trimtab does not know must be removed from the file to submit a new job (see N713). That does not change the job's digest.
