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
| [MD2](md2-an-own-model-as-its-class.md) | The export of an own model was trained as its stock class. |
| [MD3, MD6](md3-md6-files-that-the-hub-left-out.md) | A name on the hub gave other weights and templates than its files. |
| [MD4, SU10](md4-su10-another-tokenizer.md) | A job took data with another tokenizer than its model. |
| [MD5](md5-upcycling-changed-the-tokens.md) | `upcycle` changed how text is split. |
| [MD8](md8-a-rounded-base.md) | An adapter with its base was not the merged model. |
| [SU11](su11-a-frozen-bias-moved.md) | A selection bias that was named as frozen moved. |
| [CL10](cl10-a-cut-download.md) | A download that was cut short was taken for whole. |
| [EX11 to EX15](ex11-ex15-the-hub-as-in-transformers.md) | The hub failed where transformers copes. |
| [MD10, CL8, RN26, MD13, CL16](md10-cl8-rn26-md13-cl16-names-in-every-command.md) | A name on the hub was refused by `sweep`, and with `[torch]` keys. |
| [MD11](md11-infinity-in-a-config.md) | A `config.json` with `Infinity` was refused. |
| [MD12](md12-a-rope-that-follows-the-length.md) | The advised engine refused `longrope` and `dynamic` too. |
| [EX20](ex20-stacked-experts.md) | A folder with stacked experts was refused as incomplete. |
| [MD8 again](md8-an-adapter-of-rounded-weights.md) | A job that had rounded its frozen weights still exported an adapter. |
| [MD8 in exports](md8-routers-in-a-bf16-export.md) | `--dtype bf16` rounded the routers. |
| [E22](e22-settings-of-earlier-jobs.md) | An earlier job's export lacked the settings of its folder. |
| [CL10 again](cl10-files-that-were-cached-cut.md) | Files that an earlier release had cut short stayed in the cache. |
| [PR4](pr4-loading-an-odd-width.md) | `Job.load` gave a model that could not run. |
| [KN1, KN4](kn1-kn4-the-hub-offline.md) | Offline, a model lost its tokenizer, and a saved job was refused. |
| [KN7](kn7-the-side-of-padding.md) | An upcycled or exported Llama tokenizer padded on the other side. |
| [E23](e23-one-ernie-shape.md) | One random ERNIE missed its tolerance, by rounding alone. |
| [MD8 in saved jobs](md8-a-saved-jobs-adapter-was-refused.md) | An adapter that an earlier release had trained could no longer be exported. |
| [IN7](in7-padding-of-an-overruled-class.md) | An upcycled DeepSeek-R1-Distill-Llama padded on the other side. |
| [IN8](in8-offline-without-further-templates.md) | Offline, a model that `1e2aad9c` had cached served no new job. |
| [IN9](in9-an-edited-template.md) | A cached template whose end its user had deleted was overwritten. |
| [IN10](in10-the-settings-of-another-model.md) | An early job's export took the settings of another model. |
| [KP3](kp3-an-export-in-bf16-made-again.md) | A job refused the export that it began from, once that was made again. |
| [CA9](ca9-a-forks-rounded-base.md) | The export of a fork's adapters did not see that its base was rounded. |
| [OU9, OU10](ou9-ou10-keys-of-other-readers.md) | transformers 4 and vLLM computed another model from an export. |
| [What an export lost](what-an-export-lost-of-its-base.md) | An export lost its base's BOS token and side files, and gained tensors of zeros. |
| [Further templates](further-chat-templates.md) | An export lost a chat template such as `rag`. |
| [PU14, PU15](pu14-pu15-pefts-spellings.md) | Adapters of PEFT with new tokens or a tied embedding were refused. |
| [PU16, PU17](pu16-pu17-the-older-key-of-rope.md) | transformers 4 stretched a gpt-oss's RoPE, and an edit of Qwen3.5's did nothing. |
| [PU18, PU19](pu18-pu19-settings-that-an-export-lost.md) | An export lost a stop token and settings of the tokenizer. |
| [PU20, G32](pu20-g32-parts-of-routers-in-bf16.md) | `--dtype bf16` rounded parts of routers. |
| [PU21](pu21-a-config-that-its-class-respells.md) | The PyTorch engine refused Gemma 4 as it is published. |
| [OP12, G15](op12-g15-a-base-that-has-moved.md) | An export looked for its base in the old place. |
| [TR3](tr3-two-roundings-to-the-nearest.md) | Freezing and an earlier job's export rounded a short tuning away. |
| [G25, G27, G28](g25-g27-g28-three-caveats.md) | Adapters of a rounded base came without a warning, and two other caveats stay. |
