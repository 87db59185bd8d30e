# Models, imports and exports: decisions

| Entry | Decision |
|---|---|
| [published-models-and-muon](published-models-and-muon.md) | The built-in model gained what GLM-4.5 and ERNIE need, and Muon. |
| [families](families.md) | A family is a short file of names and keys over shared layers, and a model belongs to it if its export reads back. |
| [gpt-oss-qwen-and-gemma](gpt-oss-qwen-and-gemma.md) | Each type of layer is the same model with other keys, the delta rule goes token by token in the cache, and experts are permuted on their way in and out. |
| [absorbing-the-bias](absorbing-the-bias.md) | A class without a selection bias gets the controller's in its router's weights, by way of the gradient. |
| [frozen-weights-and-adapters](frozen-weights-and-adapters.md) | Frozen weights are chunks of their own, which are saved once, and adapters are added to their matrices when those are arranged. |
| [base-model-settings](base-model-settings.md) | A job stores what its `init.path` declared, and its exports keep that. |
| [starting-from-a-name](starting-from-a-name.md) | `init.path` alone chooses the model, the engine and defaults for tuning, and may be on S3 or the hub. |
| [hugging-face](hugging-face.md) | An export is one stream, and an import checks what it read. **Partly gone:** `init.job`. |
| [published-folders](published-folders.md) | Quantized weights are dequantized as they are read, untrained tensors are copied from the folder, and the client cuts shards. |
