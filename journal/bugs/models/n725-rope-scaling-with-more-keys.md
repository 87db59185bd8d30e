# N725: `init.path` passed over keys of `rope_scaling` that the job's model lacks

**How it showed.** An independent tester gave an own DeepSeek-V3 a folder in the published layout, whose `rope_scaling` had `mscale_all_dim`. The model had no such key. The folder was accepted, and the logits differed by 1.7.

**Cause.** Keys that only the folder has were looked for in `rope_parameters` alone. The tester also saw by reading that the tables for each kind of layer were not searched, and did not make `max_position_embeddings` count.

**Fix.** One function reads RoPE's keys from both tables, and the comparison also looks into those for each kind of layer.

**Test.** `a_key_of_rope_that_the_model_lacks_counts_in_every_layout` in `crates/model/src/weights/same_config.rs`.

**Cost.** A new job must give its model every key of the folder's `rope_scaling`, even one that has transformers' default, as it already had to for `rope_parameters`.
