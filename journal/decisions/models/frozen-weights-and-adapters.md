# Frozen weights and adapters

## The problem

A trained weight costs 12 bytes at its owner, 2 in each replica, 4 for its gradient and 4 more once it is arranged. That is about 670 GB for Qwen3-30B-A3B,
although most people who tune it would train only adapters. Everything in the step assumed that a chunk has a gradient and changes at every save.

## What a frozen weight is

| Option | Finding |
|---|---|
| Read it from `init.path` in every generation, and save nothing | Nothing is written, but a job, its forks and its archive would die with that folder. It was not built. |
| A frozen part inside each chunk | Hashes, snapshots, the log and whole forms would all need two parts. It was not built. |
| **A chunk is frozen or trained as a whole** | Dense vectors are cut where that changes, and an expert's adapters are a second chunk with the same owner. |

With the third, no saved format changed. A manifest already named the newest snapshot of each chunk from any earlier step, so a frozen chunk is a gradient log that never grows.
Its bfloat16 bytes are at once its state, its working copy, its message and its snapshot. Packing them like other copies would have held a third copy of a host's 7 GB of Qwen3 during the first broadcast.

Published weights are bfloat16, so they lose nothing. Holding f32 for jobs that round nothing was dropped, because a fork may change the arithmetic and must still read its parent's chunks.

**Three places believed that a kept step needs only files of its own number.** A host would have removed a frozen shard that it had written again, although a kept step named it,
so hosts now leave those to the repairer. `archive prune` would have dropped one beside a lost manifest, and would have taken a step that had lost one for whole. All three were found by reading.

**Leaving lost copies to the repairer alone** would never write a chunk twice. But steps would then be committed with one copy of most of the model, or with none. The owner therefore lists the disks
before each save. The price is that a slow repair ends with two files of the same weights, and that kept steps hold on to the older one.

## How an adapter is computed

| Option | Finding |
|---|---|
| A second, narrow product beside each wide one | It adds work for every token, and touches every product of every layer, forward and backward. It was not built. |
| The whole gradient of the matrix, projected onto the adapter | It is the least code, and saves no arithmetic. It was not built. |
| **Add `B A` to the matrix while it is arranged, and make only the adapter's gradients** | The layers do not know of adapters. The sum costs as much as `rank` rows in f32. |

PEFT does the same for stacked experts. A merged export uses the same function, so it holds exactly the weights that the job computed with. The cost is that an update below the rounding of the
factors has no effect yet, as in full tuning, and that there can be no dropout on an adapter's input.

Transformers keeps a layer's gate and up projections in one tensor, so they share one `A` here too. Separate adapters would load in PEFT only as one of twice the rank, and would not train as it does.

## Checks

Ten steps in f32 match PEFT 0.22 in all seven families: losses within 1e-5, and every adapter within 0.2%. At first one loss of Qwen3 was off by 5e-5. Two scores of one token were 2e-7 apart in that step,
so the two programs had very likely chosen different experts. Every token of those tests now takes all experts. 400 seeds of the simulator passed with frozen weights, a quarter each with a gradient log, spot hosts and faulty hardware.

Cutting the chunks showed an older fault. A router that absorbs its bias was a chunk by itself only with `router_projection`, which a job from `init.path` lacks. Its offsets then went to the
wrong weights. The held-out loss is measured without the bias, so it still agreed with transformers, and no test had noticed.

## Measurements

`bench/lora.py` trained a billion parameters on one host of eight Zen 5 hyperthreads, with 4,096 tokens a step and its files in memory. It used development builds, the first of them a few commits older.
The jobs took turns in three rounds. Seconds are the mean of steps 3 and 4. Step 2 is left out, since it took full tuning 17 to 18 s beside the first save.

| Job | Peak memory, GB | First save | Each later save | Seconds a step |
|---|---|---|---|---|
| Full tuning | 28.6, 29.0, 29.5 | 14,131 MB | 3,168 MB | 12.0, 9.9, 12.6 |
| Rank 8, on a host that offers 6,000 MiB | 5.1, 5.2, 5.1 | 2,257 MB | 43 MB | 7.4, 7.2, 7.8 |
| Rank 8, with ample memory | 10.7, 13.7, 13.7 | 2,257 MB | 43 MB | 5.9, 4.9, 5.5 |

Both plans of the adapters gave one digest. The planner spends spare memory on keeping experts arranged, so adapters stay below a quarter of full tuning's memory only where a host offers no more.
By its estimate the leanest plans need 4.0 and 20.6 GiB. About half of the gain in speed is the optimizer's, and so shrinks with a larger batch.

The planner fits rank 16 of Qwen3-30B-A3B on eight hosts of 25 GiB with sequences of 2,048 tokens. With 4,096 it lacked 2.3 GiB. The cross-check's recording of one token chunk then takes 8 GB
in a plan of one stage. A pipeline lacked 6 GiB, since an owner there keeps 7 GB of frozen weights beside those of its own layers. Owners that follow the cuts would remove that, and were not built.

## The tutorial

Its first chat template ended turns with `<|im_end|>`. After 30 steps the model answered well, and then wrote `pvproperty` in that token's place. SmolLM2's base model has presumably never seen either token,
and a frozen embedding cannot pull them apart. The template is now plain text.

conda-forge's llama.cpp has no converter, so that comes from llama.cpp's source. Writing GGUF ourselves would mean following its names and tokenizers for seven families, for no gain.
