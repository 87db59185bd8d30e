# Adapting users' PyTorch models

**Problem.** The PyTorch engine needs a model whose routed experts are cut out, and whose choice of experts is made from outside.
Researchers have a transformers class, often with changes of their own. The change that we make must not alter what it computes,
and no host may allocate all its experts.

## Building without the experts

| Option | Outcome |
|---|---|
| Build all of it on the meta device, then call `to_empty` and `init_weights` | The prototype did this. It discards whatever the user's code did to initialise the model, and leaves an added parameter uninitialised. |
| Replace the experts' parameters as they are registered | The hook runs after `torch.empty`, so a layer's experts are still requested from the allocator. Not built. |
| Build for real, and send only the stock experts' constructors to the meta device | Chosen. It has to look at the caller's frame, because torch has no hook for it. A test builds a model whose experts would take petabytes. |

The price is that writing to the routed experts in `model()` has no effect. They are initialised by the model's `_init_weights`.

I first traced which stage uses each dense parameter, so that gradients could be reduced layer by layer. A compiled model
yields all its gradients at the end, so that was removed, and all dense parameters belong to stage 0.

## Steering a stock router

`trimtab.torch.steer` recomputes each family's gates from its logits. That would silently ignore a subclass's changes, so here the
router's own code runs, and a `TorchFunctionMode` answers its `topk`. The gates are then the model's own by construction. All seven
families compile as one graph with it. Two details differ between families:

- GraniteMoe and gpt-oss rank logits. The controller's bins assume scores between 0 and 1, so it steers their softmax.
- DeepSeek-V3 and GLM-4.5 mask their scores by group before the last `topk`. We take the scores from their first one, and
  [choose the groups ourselves](group-limited-routing.md).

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
