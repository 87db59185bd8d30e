# Model families

## The problem

The built-in engine refused Qwen3-MoE, OLMoE, Mixtral, Granite MoE and DeepSeek-V3, and the PyTorch engine was about three times slower on one Mixtral shape.
Little arithmetic was missing. The obstacle was `model.gate`, which also chose the rotary layout, the tensors' names and the class of an export.
Softmax gates with `qk_norm` were refused only because no class was known to export them to.

## The design

The layers read only keys of `ModelConfig`, and never the family. A family is a table of names with two short functions, which read and write its `config.json`.

**Which keys does a family have?** The obvious answer is a list for each. That would be a third place that must agree with the reader and the writer, and a mistake in it
would export a model that computes something else. Instead a job is valid if the `config.json` that is written for it reads back as the same model. The first key that differs is named.
The same comparison checks a job against its `init.path`, and replaced two lists there.

**Which keys of a file are understood?** The reader notes each key that it is asked for, and refuses any other that is not known to be idle.
A key of which only the default is built, such as `clip_qkv`, is one line in the family's file.

**Latent attention** is expanded to whole keys and values before the heads see it, as in transformers. The heads needed only a separate width for values.
Keeping the latent alone would save memory, but would take a second attention kernel. We did not build that. The backward pass computes the latent again, as it does the input of `qk_norm`.

**Granite's four factors** needed no kernel. The residual factor joins the gates, and the divisor of the logits joins the last norm's weight when that is loaded.
Its experts are stacked in two tensors for each layer, so its export reads each expert's chunk twice.

The estimates of memory and time are now sums over the layout's tensors, so a family needs none of its own. For a DeepSeek-V3 of 13.9M parameters on one host,
the estimate was 1.03 GiB and the job's process peaked at 686 MiB. For a GLM-4.5 of the same widths, they were 1.18 GiB and 880 MiB.

## Checking it

Each of the seven families trains ten steps from six random folders, on three hosts, beside transformers with `torch.optim.AdamW`. The folders have every kind of RoPE scaling.
CI takes two of the six, and `TRIMTAB_RANDOM_MODELS` asks for more. Two things failed at first, and neither was the arithmetic.

- **Ties.** Two of 14 runs agreed to 3e-5 for some steps, and were then off by 1e-2. Each time exactly one token differed, and its two candidates' logits were 2e-5 apart.
  The reference now takes our choice where the scores are within 1e-4.
- **Drift.** Two of 42 runs passed a fixed tolerance of 1e-4 in their last steps. We guessed that AdamW's epsilon magnified rounding, but a ten times larger one only delayed it.
  A control showed that the tolerance was wrong, and it now grows from 1e-4 at step 7 to 2.5e-4 at step 10, and is 5e-4 for the export. These are the logits' distances from transformers in float64:

| Step | Mixtral: transformers in float32 | Ours | ERNIE: transformers in float32 | Ours |
|---|---|---|---|---|
| 2 | 3.1e-6 | 3.2e-6 | 2.1e-6 | 2.9e-6 |
| 6 | 2.1e-5 | 2.6e-5 | 2.0e-5 | 3.3e-5 |
| 10 | 7.0e-5 | 8.7e-5 | 7.5e-5 | 1.4e-4 |

That ERNIE, which is not among CI's, still misses one check of the 42 runs: its export is 5.5e-4 off on the batch that it has just trained on. That is [rounding too](../../bugs/models/e23-one-ernie-shape.md).

Two details of transformers are easy to miss. A latent's norm has an epsilon of 1e-6 whatever `rms_norm_eps` says. Mixtral and Granite divide even a single gate by itself, so their routers do not learn at top-1.

No published weights of these families could be downloaded. The tests use the keys of the published files, written from memory, with small sizes and random weights. Speed was not measured.
