# The loss against DeepSpeed-MoE

## The problem

Goodput counts only with accuracy unharmed. Yet the benchmark had tide-8's loss at step 60 at 4.01, and DeepSpeed-MoE's at 3.92 on the
same batches. Side by side, the two programs differed in this:

| | trimtab, as the job file says | The DeepSpeed contender, as it was |
|---|---|---|
| Learning rate | falls over the last fifth: steps 49 to 60 | **never falls** |
| AdamW's second beta; clipping | 0.95; at 1.0 | 0.999; none |
| Seed of the weights | the job's | always 0 |
| Gates | sigmoid, the two over their sum | softmax, the two over their sum |
| The router's initial deviation | 0.02 | 0.072, PyTorch's default |
| Balance | a bias; capacity over the whole batch | a loss of weight 0.01; capacity for each 8,192 tokens |

The first three rows were faults of our benchmark, and the peers now obey the whole of `[optimizer]` and the seed. They also report
held-out loss, on trimtab's sample and with no drops. The last three are DeepSpeed's own router, which it keeps.

## Most of it was the schedule

After 60 steps the loss is still falling steeply, so giving up a tenth of the learning rate's sum costs far more than annealing gains.
`bench/loss_study.py` runs each row; trimtab is `302c9ba`, and the runs are in `bench/records/loss-against-deepspeed.jsonl`.

| Step 60 | tide-8, seed 1: training | held-out | 32,768 tokens a step, three seeds: held-out |
|---|---|---|---|
| trimtab | **4.012** | 4.058 | 4.218 |
| with no decay | 3.912 | 3.942 | 4.127 |
| and with the peer's beta, unclipped | 3.896 | 3.924 | |
| DeepSpeed with its old optimizer | **3.92** (the earlier runs, from seed 0) | | 4.106 |
| DeepSpeed with the job's | 3.992 | 4.038 | 4.198 |
| and a router that starts at 0.02 | | | 4.220 |
| and sigmoid gates | | | 4.230 |

With like optimizers 0.5% is left of the 2.3–2.7%, and that goes when the routers start alike (−0.05% ± 0.07).

## A real 1% remains in longer runs

| Held-out loss at the end | trimtab | DeepSpeed | Its drops | trimtab above it, ± standard error |
|---|---|---|---|---|
| tide-8, all 160 steps, **one seed** | 2.939 | 2.884 | 6.7% | +1.9% |
| 400 steps of 16,384 tokens, seven seeds | 2.774 | 2.745 | 5.9% | **+1.0% ± 0.4** (from −0.3 to +2.2) |
| The same, DeepSpeed with our router: 0.02 and sigmoid | 2.774 | 2.827 | 14% | −1.9% ± 0.4 |

Seeds pair the batches, not the weights. So for each token trained, DeepSpeed with its own router does about 1% better, although it drops 6% of
assignments. Given the router that our model prescribes, it does about 2% worse than trimtab and drops 14%.

That points to the router, softmax or its start, and away from the runtime: our gradients are tested against transformers', integer
products [cost nothing](../arithmetic/integer-products.md), and `steer` is within 0.5% of [the other bias rules and ahead of `aux`](measurements.md#held-out-loss).
It is not proof. With seed 5 alone, DeepSpeed went from 2.736 to 2.759 with our initial weights, and to 2.817 with sigmoids too; trimtab had 2.793.
The last row's drops harm it too, and its balance loss was not tuned again for sigmoids.

## What was decided

This was later reversed: [softmax gates](softmax-gates.md) are now the default, and that page has the comparison over 16 seeds. The decision at the time follows.

The model stays. Sigmoid gates are what lets an export load as a stock `Glm4MoeForCausalLM`, and trimtab had at least 2.45 times the goodput.

Not tried, and the first thing to try: a larger initial router in trimtab, which exports would not notice. It was worth 0.5% to DeepSpeed at step 60.

The peers' speeds in [docs/reference/performance.md](../step/performance-of-the-streaming-step.md) were taken before the change. Clipping gives them a little more to do, which was not timed.
DeepSpeed's drops over tide-8's first 60 steps went from 9.6% to 8.7%.

`bench/loss_study.py` and `bench/records/loss-against-deepspeed.jsonl` have since been deleted. Commit `4a595146` still has them.
