# An export lost its base's BOS token and side files, and gained tensors of zeros

**Found by** a study that tuned published models as a user would, by a model.

**How it showed.** After a step that changed no weight, a prompt's tokens went from `[0, 483, 394]` to `[483, 394]`. Gemma 4 kept its vision weights and lost `preprocessor_config.json`.
Seven families of the PyTorch engine gained `steering.bias` tensors of zeros without any steering, which other programs refuse.

**Cause.** [The rule that drops a BOS token](c11-bos-in-exports.md) looked only at the job's data, although a base model has seen far more. Only three files of the folder were stored. An added bias was exported whatever its values were.

**Fix.** Submission stores the post-processor of the base's tokenizer, its `bos_token`, and up to 8 KiB of side files. Of larger ones, such as `tokenizer.model`, it stores the hash, and the export copies them while the folder has them unchanged.
A saved job gets all that from its folder, if the folder still has the stored `config.json`. The export reads the controllers' chunks first, and leaves out added biases that are all zeros.

**Options.** Keeping the data's post-processor whenever there is a base needs nothing stored. It is wrong for a base that was trained here without BOS and is tuned on the same data set.
Deciding on the bias by `balance.controller` is wrong for a fork that stops steering, and for a folder that had one. The side files are a list of names, since a folder on S3 or under a data root is opened by name.

**Routers in `--dtype bf16`.** They stay in f32 also where the base has them in bfloat16, which loses nothing. Rounding them there would undo a part of what they have learnt or absorbed.

**Test.** `python/tests/test_other_readers.py`.

**Cost.** An export makes six more requests. A new job with a base's tokenizer has one more stored key, so its hosts must all be upgraded. Text is still trained without a BOS token before each document. A fork that was saved earlier, and has no adapters, knows no folder and is exported as before.
