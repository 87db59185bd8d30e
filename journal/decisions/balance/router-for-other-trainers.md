# A router for other trainers

**Problem.** `steer(model)` gave four wrong answers. It could not resume through `torch.distributed.checkpoint`, counted padding, lost its
bias through `from_pretrained`, and replaced a router subclass's gates. It also knew seven classes by name, and most of the field trains in
torchtitan or Megatron. All of these came from one design: a hook that knew each family's arithmetic and computed the router's output a second time.

**Decision.** `Router` takes scores and returns indices, and knows nothing else. Each adapter lets the trainer's own router run, and answers only
its top-k. [The guide](../../../docs/guide/other-trainers.md) has the results against the trainers' own rules.

## Choices

- **The state is in buffers of fixed shape, updated in place.** A distributed checkpoint loads into the tensors of a fresh model, so a state that
  grows cannot be loaded. Padding `_extra_state` would have cured that, but not a caller who loads in place and never calls `load_state_dict`.
- **`steer` reads the skipped tensors from the model's folder.** Keeping the bias in `config.json` would also survive a subfolder, but a job's exports have it in
  the weights. A model that was only configured from a folder names that folder too, so the routers' weights must match before the bias is taken.
- **Megatron's hook for replaying routes** is the seam. Overriding `routing`, as the first trial did, would have meant copying its z-loss, its dropping and its
  dense index formats. The price is that replay and the fused router must be off.
- **torchtitan gives a layer one stream of packed documents.** We meant to cut it every `max_context_length` tokens. But documents straddle those cuts, so a
  document's end would have been routed before its beginning. The stream is sorted by position in the document instead, which is causal and a fair sample.
  transformers' `position_ids` are not used in this way, because with a cache its attention ignores them.
- **Tensor- and context-parallel ranks do not share rounds.** They hold different parts of a sequence, so one rank's early round would hold later tokens than
  another's late one. They are separate balance groups, whose biases are averaged after the step.
- **Padding in Megatron is dealt round the experts.** It counts towards Megatron's capacity, and it all chooses alike.

## Rerouting on several ranks

The runtime finds the exact sequential result by repeating a round's exchange while experts overflow. On a GPU, deciding whether to repeat would make the host wait for the
device. Two designs need no such decision, and both are causal. The scores are made up: 128 experts, top-2, and 64 sequences of 1,024 tokens that each favour their own experts, in
the first step, over three seeds. Figures are percentages of assignments.

| Capacity factor | Over capacity | Ranks | Rerouted with room dealt out beforehand (`b624432`) | Rerouted with the room that lower ranks leave | Left over capacity by that |
|---|---|---|---|---|---|
| 1.25 | 0 | 8 | 0.19 | 0 | 0 |
| 1.25 | 0 | 64 | 42.4 | 0 | 0 |
| 1.05 | 0 | 8 | 5.3 | 0 | 0 |
| 1.05 | 0 | 64 | 54.7 | 0 | 0 |
| 1.005 | 0.031 | 1 | | 0.035 | 0 |
| 1.005 | 0.031 | 64 | | 0.033 | 0.002 |

We built the first, guessed that it would reroute about 1%, and tested it on two ranks, where it looked well. The guess took a rank's choices to be random. But a rank's few
sequences choose alike, so its share of an expert's room is soon gone while the other ranks' shares lie unused. The first design keeps to capacity exactly, and the second does so only on one rank. We kept
the second, because the trainers that drop do so for each rank. Its all-reduce carries each rank's demand, which is one integer for each rank and expert.

The Triton kernel reroutes a tile of tokens at once, and keeps the result up to the first token at which another expert fills. That is exactly the sequential rule, and a test holds it to the runtime's.

## What else went wrong

- The rerouting kernel passed in Triton's interpreter and did not compile. A test now compiles every kernel for Hopper.
- **No GPU has run the kernels.** One was asked for, and none could be had. `bench/torch_step_time.py` is ready to measure their cost.
- Our first Megatron model had learned positions and no norm on queries and keys. Its losses ranged from 4.0 to 4.4 with the rule, and its bias rule left 28% or more over capacity. That
  would have flattered us, so it now has the attention of torchtitan's model.
- torchtitan 0.5.0's FSDP needs a newer torch than the tests have, so its model is tested with expert and tensor parallelism alone.
- The engine finds a router's top-k by tracing a pass (`_top_k.py`), and `steer` by the model's structure (`_routers.py`), because it has no batch to trace. They could share more.

## All results

`bench/other_trainers/train.py` trains each trainer's model for 300 steps on two ranks: 2 layers, hidden 64, 32 experts, top-2, sigmoid
scores, and 16 sequences of 256 tokens a step. Each expert's share on a rank is 128 assignments. The table has the means of three paired seeds. Nothing is dropped or
rerouted in these runs, so overflow is the percentage of assignments that the capacity factor *would* have dropped.

| Trainer | Rule | Held-out loss | Over 1.25, batch | Over 1.05, batch | Over 1.25, rank | Over 1.05, rank |
|---|---|---|---|---|---|---|
| torchtitan | Its bias rule, rate 0.01 | 3.562 | 11.87 | 17.45 | 14.98 | 20.86 |
| | Its auxiliary loss, weight 0.1 | 3.545 | 12.08 | 17.91 | 14.14 | 19.98 |
| | Ours | 3.543 | 0.00 | 0.05 | 2.76 | 7.98 |
| | Ours, `balance_group="rank"` | 3.549 | 0.01 | 0.12 | 0.03 | 0.23 |
| Megatron-Core | Its bias rule, rate 0.01 | 3.574 | 13.11 | 18.64 | 16.18 | 22.01 |
| | Its auxiliary loss, weight 0.1 | 3.604 | 13.52 | 19.45 | 15.59 | 21.51 |
| | Ours | 3.554 | 0.00 | 0.07 | 2.76 | 7.98 |
| | Ours, `balance_group="rank"` | 3.567 | 0.01 | 0.13 | 0.03 | 0.24 |

- In the scope that it evens, our router has about a hundredth of the trainers' overflow, or less. That also holds over the last 100 steps, where theirs is 6 to 11% at 1.25.
- The loss is no worse, as far as three seeds can tell. Against each trainer's better rule it is −0.1% ± 0.6 in torchtitan and −0.6% ± 0.6 in Megatron, and
  by rank +0.1% ± 0.5 and −0.2% ± 0.3 (standard errors).
- At `moe_expert_capacity_factor=1.05`, Megatron drops 24% of assignments under its bias rule. With our router it drops none, and 0.34% are rerouted. The losses are
  alike, 3.589 and 3.587, so a model this small shows no gain in loss from that.
- With our router, a run that was resumed from each trainer's checkpoint at step 150 ended with the same bits (one seed).

The trainers' rules have the setting with the least overflow on one seed, of rates 0.001, 0.01 and 0.03 and of weights 0.01 and 0.1. Their default rate, 0.001,
left 43% over 1.25. This is one small shape and a short run.
`bench/records/other-trainers.jsonl` has the runs. They are of `b624432`, before the dither had a gain.
