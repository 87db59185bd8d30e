# Adapting users' PyTorch models

**Problem.** The PyTorch engine needs a model whose routed experts are cut out, and whose choice of experts is made from outside.
Researchers have a transformers class, often with changes of their own. The change that we make must not alter what it computes,
and no host may allocate all its experts.

## The user's model is the reference

At `e16754d`, 23 ordinary uses trained without an error and gave another result than plain PyTorch. Pretrained experts were replaced by random ones, `topk(1)` was trained as
top-2, and a group's own rate was ignored. The adapter made the experts itself, and its trial pass ran only the adapted model, so it could refuse only what we had foreseen.

| Option | Outcome |
|---|---|
| Document each limit | Several of the 23 were documented already. |
| Refuse each known case by name | It says nothing about the next case. |
| Compare the loss and the gradients with the untouched model's | It would miss the four cases that lie in the optimizer. |
| **Train both forms for three steps, and compare every choice, activation, gradient and update** | It finds all 23. Both forms read the same weights, so rounding cannot grow into a refusal. |

The 23, with nine controls and four faults of `steer`, now all match plain PyTorch or are refused with the cause. They are in `own_model_cases.py` and `test_torch_steer_as_stock.py`.
The check also replaced the list of seven class names: layers are recognised by their structure, and [53 of 63 classes](../../../docs/reference/classes.md) train.
It adds 17 to 18 s to the start of reef as a stock OLMoE. Most of that is Python's cost for each operator of 512 experts.

**Models that we had not seen.** Someone who had not seen the fix wrote 37 unusual models. The first two rows are of the first 36.

| Program | Match plain PyTorch | Refused with the cause | Refused with a wrong cause | Crash | Trained wrongly |
|---|---|---|---|---|---|
| `e16754d` | 15 | Not kept | Not kept | Not kept | 15 |
| The fix, at first sight | 24 | 7 | 3 | 1 | 1 |
| After we fixed what they showed | 31 | 6 | 0 | 0 | 0 |

The wrong result at first sight came from a buffer that the model itself left uninitialised. Only the second row is a blind test, and it says that a new kind of model may still get a misleading refusal.
The 37 files were not kept, so they cannot be run again. What they showed is in `own_model_cases.py`: time-major layers, frozen teachers, routers that sort and optimizers with hooks.

## Building without the experts

| Option | Outcome |
|---|---|
| Build all of it on the meta device, then call `to_empty` and `init_weights` | The prototype did this. It discards whatever the user's code did to initialise the model, and leaves an added parameter uninitialised. |
| Build for real, and send only the stock experts' constructors to the meta device | Our first choice. Writing to the routed experts in `model()` then had no effect, which was the worst of the 23. |
| **Give the first 2^25 values of experts memory, and record what is written to the rest** | A small model is built exactly as in plain PyTorch. A host replays the record for one expert at a time. A test builds a model whose experts fit no machine. |

I first traced which stage uses each dense parameter, so that gradients could be reduced layer by layer. A compiled model
yields all its gradients at the end, so that was removed, and all dense parameters belong to stage 0.

## Steering a stock router

Recomputing each family's gates from its logits would silently ignore a subclass's changes, so the
router's own code runs, and a `TorchFunctionMode` answers its `topk`. The gates are then the model's own by construction. All seven
families compile as one graph with it. Two details differ between families:

- GraniteMoe and gpt-oss rank logits. The controller's bins assume scores between 0 and 1, so it steers their softmax.
- DeepSeek-V3 and GLM-4.5 mask their scores by group before the last `topk`. We take the scores from their first one, and
  [choose the groups ourselves](../balance/group-limited-routing.md).

`trimtab.torch.steer` answers a `topk` in the same way, but finds its routers by reading the modules, and a job finds them by tracing a forward pass.
Tracing is the surer way, since it sees which call's indices reach the experts. But `steer` is given no inputs, and its model may be on the meta device, so it cannot trace.
The [table of classes](../../../docs/reference/classes.md) tests that the two agree.

**Gradients.** `python/tests/test_own_models.py` runs a one-step job on two hosts, whose optimizer copies each gradient into its
weight, and compares the export with the untouched model's backward pass. The worst relative error of any tensor was:

| Qwen3-MoE | OLMoE | Mixtral | GraniteMoe | DeepSeek-V3 | GLM-4.5 | gpt-oss | Hand-written |
|---|---|---|---|---|---|---|---|
| 6.9e-7 | 8.8e-7 | 7.1e-7 | 9.4e-7 | 2.6e-6 | 2.4e-6 | 1.5e-6 | 1.9e-6 |

That is with `initializer_range = 0.2`. My first run, with 0.1 and other text, gave up to 9.7e-6, in DeepSeek-V3's query projection.
Its neighbours had the same absolute error, about 1e-9, which is the step of the 32-bit integer sums: one scale serves a whole chunk
in the first step, and the chunk's largest gradient sets it. A tensor with still smaller gradients would therefore exceed 1e-5 of its own size.

## The bias in an export

Five of the seven classes have no place for a bias that only selects. gpt-oss has a router bias, but it also moves the gates, and is
added to logits. Dropping the bias raised the held-out loss of a two-layer Qwen3-MoE with 32 experts from 2.276 to 2.288 after 200
steps. In the prototype it rose from 1.522 to 1.615 after 400. Each is one seed.

| Option | |
|---|---|
| Convert to a class that has a bias | The architectures differ in more than the router, and a changed model has no such class. |
| Generate a `modeling_*.py` for `trust_remote_code` | It would be a second copy of the adapter in every export. |
| Export it as an added tensor, with a loader | Chosen. Changed and hand-written models need a loader anyway. `export` warns, and transformers reports the unused tensors. |

The client records the tensors' names and shapes when it submits the job, so a server exports and imports without running any
code. GraniteMoe and gpt-oss stack a layer's experts in each tensor. An export is streamed in order, so it reads each of their experts
two or four times, and never holds a layer in memory.
