# Models, imports and exports: bugs

| Ids | What went wrong |
|---|---|
| [C11](c11-bos-in-exports.md) | An export's tokenizer began every prompt with a token that training never saw. |
| [N601](n601-ambiguous-init-folders.md) | `init.path` loaded another model than transformers does. |
| [N604](n604-tokenizer-of-qwen-exports.md) | The export of a Qwen3.5 job tokenized otherwise than its data. |
| [N710](n710-null-in-place-of-a-default.md) | A null in `config.json` was read as the class's default. |
| [N722 and N724](n722-n724-a-loaded-export.md) | A loaded export stopped at the wrong token, and lost its bias when it was saved. |
| [N723](n723-a-class-that-computes-with-its-eos-token.md) | An export overwrote an `eos_token_id` that the model computes with. |
| [N725](n725-rope-scaling-with-more-keys.md) | `init.path` passed over keys of `rope_scaling` that the job's model lacks. |
| [N728](n728-added-tokens-with-other-numbers.md) | `init.path` accepted data that gives the added tokens other numbers. |
| [N729](n729-the-end-of-a-turn-in-an-export.md) | `generate` did not stop after conversations that were prepared with `--separator`. |
| [N1025](n1025-an-export-of-a-damaged-record.md) | An export took its `config.json` from a damaged record. |
| [N1103](n1103-an-export-read-the-callers-files.md) | An export read the files of the caller's working directory. |
| [N1120](n1120-a-token-among-the-arguments.md) | `init.path` took a hand-written model's weights although an argument named another token. |
| [N1241](n1241-a-loaded-model-lost-its-folder.md) | After the fix of N1103, a model from `job.load()` that opens a file could not be called. |
| [N1251](n1251-a-cached-manifest-without-stop-tokens.md) | An export can take its stop tokens from the cached manifest of an earlier data set on S3. |
| [T7](t7-one-expert.md) | The export of a job with sigmoid gates and one expert crashed in transformers. |
| [Y3](y3-unsaved-buffers.md) | Loading an export silently built other values in the buffers that it lacks. |
| [Y5](y5-code-of-another-export.md) | A second export got the first one's code. |
