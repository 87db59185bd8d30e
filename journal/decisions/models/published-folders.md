# Folders as they are published

## The problem

A user's study of `79db17ff` wrote tiny random folders in the layouts of the most downloaded MoEs. Those in fp8 or MXFP4, Qwen3.5's,
Qwen3-Next's and Kimi K2's were refused. The advice for quantized weights went in a circle through both engines, and Qwen3.5 was refused for a
`head_dim` that its file does not have. GLM-4.7-Flash got the PyTorch engine, although it is DeepSeek-V3's computation. An export was one file of
any size, and an adapter could not be continued.

No real weights of these models were at hand. Every layout here is imitated from transformers 5.27's loaders and savers.

## Quantized weights

| Option | Verdict |
|---|---|
| A command that writes a dequantized copy | It needs 1.3 TB more disk for DeepSeek-V3, and one more step. Not built. |
| Keep the codes as frozen weights | It halves a LoRA job's memory, but needs kernels and a saved format. Left for later. |
| Dequantize in `ModelFolder::read` | **Chosen.** Both engines, the digest, S3 and `upcycle` get it, and nobody holds more than the run that it reads. |

- **Values are rounded to bfloat16.** transformers does that for these folders unless it is asked for f32. Unrounded products would make every LoRA job hold
  4 bytes a frozen weight, for an error of 2^-9 beside fp8's own 2^-4.
- **The block's size comes from `weight_block_size` first.** transformers' dequantizer derives it from the grid of the scales, so it raises an error for
  DeepSeek-V3's `kv_a_proj_with_mqa`, with 576 rows in 5 blocks. For partial blocks the test therefore has a formula of its own, which equals transformers on whole ones.
- **Scales are found by where the codes lie,** and not by name, so an expert that is cut out of a stacked tensor keeps them.
- **MXFP4 is stored transposed.** Any run of an expert's values touches all of its bytes, so the digest reads a whole expert at a time.

### Speed

These are processor seconds of `run --dry-run`, which reads a folder of 417 million weights once and sums its digest. Each was measured twice, with a dev build, on
a crowded Ice Lake machine, from the page cache. transformers' time is that of its dequantizing functions alone, on one thread, measured once.

| Weights | First version | With vectors | Peak memory | transformers |
|---|---|---|---|---|
| bf16 | 5.2 and 7.1 | 1.8 and 2.0 | 78 MiB | |
| fp8 | 8.0 and 8.8 | 2.4 and 2.6 | 102 MiB | 6.7 |
| MXFP4 | 9.2 and 9.9 | 2.6 and 4.3 | 266 MiB | 18.6 |

We expected dequantizing to be the cost. It was the digest, at 58% of the samples for fp8: it hashes each value twice, and did so without vectors and on one thread.
It now uses the chosen path's vectors, with the same result, and the check for finite values and the rounding have no branches. Those three were not timed apart.
Submission also sums on up to eight threads, of which three ran here. A thread reads about 0.4 GB/s of bf16, so eight are near a local disk's limit (modelled).

## Tensors that do not train

| Option | Verdict |
|---|---|
| Frozen checkpoint chunks | They would outlive the folder, but every planner, saver and format would have to know chunks that nothing computes with. |
| The server appends them to `model.safetensors` | It must hash them before its reply begins. DeepSeek-V3's prediction layer has over 11 billion weights, and a client waits 30 s, so a slow folder would lock the trained weights in. |
| A file of their own, which the client checks and merges | **Chosen.** The job stores two hashes. A folder that is gone or changed costs a warning, as it does for `tokenizer.model`. |

The prediction layers are not trained along, so their guesses are accepted less often after tuning. That was not measured.

## A language model below `text_config`

`AutoModelForCausalLM` builds only Qwen3.5's language model, whose keys were then compared with the top of the file, where the class's defaults filled the gaps.
That was the false refusal. `stock.py` may never change, so the trial's description of the tensors now puts `model.language_model.` and the outer `config.json` back.
The reader also takes either prefix, and stacked experts.

A `dtype` of bfloat16 within `text_config` makes transformers round an f32 export as it loads it, so exports now set that key too.

## Two more names

`kimi_k2` is another name of `deepseek_v3`, and is exported as that, since transformers has no class for it. `glm4_moe_lite` is a family of its own: its defaults
differ, and transformers reads its dense layers from `mlp_layer_types` alone, so relabelling would have been wrong for some files.

## Shards

A server that cut shards would have to hold one step across many requests. So the client cuts the one stream as it arrives, and resuming a download works as before.
The default is transformers' 50 GB. With 5 GB, more programs that open `model.safetensors` by name would break.

An export of 796 MiB from a stopped pool took 7.5 and 8.2 processor seconds as one file, and 8.0 and 10.1 in four shards, with those of the pool's processes that were waited for.
Its 12 to 22 s by the clock, on three cores that tests shared, are well above the 4.8 s in which `dd` wrote and synced as much. That gap was not profiled.

## Adapters

- `init.adapter` takes its targets from the names of the tensors, since `target_modules` may be a regular expression. Submission compares all names and shapes with the job's.
- PEFT keeps all experts' `B` as `[out, rank, expert]`. Reading it for each expert would read it 256 times, so a reader keeps the last four such tensors.
- New tokens are trained with `lora.modules_to_save`, which leaves the whole embedding and head unfrozen and needed no change in the engine. Training only
  the new rows, as PEFT's `trainable_token_indices` does, would save 18 bytes for each other weight of those two. It needs chunks and gradients that end within a tensor, and is not built.
- We guessed that PEFT needs a tied head only once. It raises a `KeyError` without `lm_head.weight`, so the export has both names.

## Evaluating without training

A saved step of 0 means that nothing is saved, in the coordinator, the history and the archive. A result at step 0 would have changed all three, and the formats that they store.
So `steps = 0` becomes one step that changes nothing, and its record has the held-out losses. The status shows step 1 of 1.

The earlier advice, one step with `optimizer.lr = 0`, had three faults. It computed the job's whole batch, a steered job moved its bias before the evaluation, and a model's own optimizer may have a rate of its own.
The step now has the default batch and no controller, and skips its update as an outlier would. It keeps its batch if it names the size of a microbatch or a partition. A fork would inherit those keys in silence, so it is refused.
The tests are `test_zero_steps_only_evaluate` and `test_zero_steps_move_no_weight_whatever_the_optimizers_own_rate`.

## Not done

- **A sweep over `epochs`** has no value in that column of its table, since a bound job has only `steps`.
- **compressed-tensors' fp8, AWQ, GPTQ and tiktoken files** are refused.
