# Softmax gates, and how much bias is needed

## The problem

With sigmoid gates, held-out loss was about 1% above DeepSpeed-MoE's ([the comparison](loss-against-deepspeed.md)). A small study in PyTorch
blamed the gates and the router's initial weights. A second suspect was the bias itself: it holds every expert at exactly its share, although
spill levels the hosts anyway and experts need only stay under capacity.

## Method

All runs are of the real program, on the `reference` job of `bench/accuracy_study.py`: 32 experts, top-2, 400 steps of 16,384 tokens, one change of
mixture. A seed fixes the batches and the initial weights, and errors are standard errors over paired seeds. They ran on the step as it was before
microbatches, and are in `bench/records/gates-and-bands.jsonl`. The options that lost were built as throwaway patches.

| | Seeds | Held-out loss against the second row, % | Over capacity 1.25, % | Choices that the bias changed, % |
|---|---|---|---|---|
| Sigmoid gates (`ea8e7e9`) | 8 | +1.02 ± 0.22 | 0.0001 | 38 |
| **Softmax gates, router at `1 / sqrt(3 * hidden)`** | 16 | (2.747) | 0.0001 | 22 |
| The router starts 1.73 times as large | 8 | +0.30 ± 0.12 | 0.0000 | 19 |
| Gates are the probabilities, not divided by their sum | 8 | +1.78 ± 0.33 | 0.0001 | 33 |
| 8 routing rounds, not 16 | 8 | −0.12 ± 0.15 | 0.0005 | 22 |
| Dead band from 0.9 to 1.1 shares | 8 | −0.04 ± 0.13 | 0.0002 | 21 |
| Dead band from 0.8 to 1.1, with the bias as near zero as it allows | 16 | −0.10 ± 0.12 | 0.0013 | 19 |
| The same, from 0.3 to 1.1 | 8 | +0.06 ± 0.18 | 0.0032 | 19 |
| From 0.8 to 1.1, with 0.3 times the dither | 8 | +0.02 ± 0.13 | 0.0015 | 19 |
| From 0.8 to 1.1, and the router starts 0.6 times as large | 8 | +0.09 ± 0.25 | 0.0023 | 22 |
| The saved bias averaged over about 10 steps | 4 | −0.03 ± 0.02 | 0.0000 | 22 |
| Dropless, auxiliary loss of weight 0.001 | 4 | +1.34 ± 0.23 | 35 | |
| 0.003 | 4 | +1.43 ± 0.46 | 26 | |
| 0.01 | 8 | +0.63 ± 0.22 | 12 | |
| 0.03 | 8 | +0.59 ± 0.19 | 4.2 | |
| 0.1 | 8 | +1.59 ± 0.26 | 1.2 | |

## What was decided

**Softmax is the default.** It also did better on four other jobs, with one seed each:

| | Held-out loss against sigmoid, % | Dropped with sigmoid, % | With softmax, % |
|---|---|---|---|
| 512 experts, 131,072 tokens a step | −0.8 | 0.011 | 0.001 |
| 256 experts, 32,768 tokens | −1.6 | 0.13 | 0.011 |
| 64 experts, counts two steps late, groups of 4,096 | −0.7 | 0.078 | 0.008 |
| 64 experts, top-8, six sequences of 4,096, one round for each | −1.3 | 2.6 | 1.6 |

A likely reason, which was not tested: a bias that is added to a probability mostly moves the choices that have small probabilities, and so small gates.

**There is no dead band, no decay and no average over steps.** We expected the band to be the larger gain, and it was not measurable. It lowered the
*training* loss by 0.3%, because the bias wanders less within a step, but evaluation uses the saved bias and gained nothing. With four changes of mixture it was
0.14% worse than no band (three seeds). It hardly lowers the share of choices that the bias changes: nothing in the loss holds the router back, so it drifts to
the band's edges. With a low floor the rarest source lost 0.7%. The band also put ten times as many assignments over capacity. Averaging the saved bias gained
0.03%, for a second bias in the saved state.

## Trying to get ahead of DeepSpeed-MoE

Over eight seeds the default tied with DeepSpeed-MoE, so eight more were run on both. Over all 16, at `4e27161`, it is 0.20% ± 0.26 above DeepSpeed
(`accuracy.jsonl` and `loss-against-deepspeed.jsonl`). Our own dropless auxiliary loss is about 0.9% above DeepSpeed's, so we looked for what DeepSpeed does better.
Its loss counts only first choices, and our guess was that an expert which `steer` fills with second choices gets small gates and learns little.

| Throwaway changes at `4e27161` | Seeds | Held-out loss against the default, % |
|---|---|---|
| Dropless, with DeepSpeed's loss on first choices (weight 0.01) in place of `steer` | 4 | +0.86 ± 0.33 |
| `steer` together with that loss at weight 0.003 | 4 | +0.11 ± 0.28 |
| The same at 0.01 | 4 | +0.59 ± 0.23 |
| `steer` with a loss that moves the scores in the direction of the bias | 1 | +0.85 |
| The router's learning rate times 0.3 | 1 | +1.71 |
| Times 2 | 4 | +0.20 ± 0.31 |
| Times 3 | 4 | −0.13 ± 0.22 |
| Gates times 0.5 | 4 | +0.01 ± 0.36 |
| No gradient clipping | 4 | 0.00 |
| Everything in f32, with no integer products or rounded activations | 8 | +0.20 ± 0.08 |

The guess was wrong, and nothing gained, so the defaults stay. Neither the form of DeepSpeed's loss nor our arithmetic explains its result. Four seeds would show a gain of
about 0.6%, and not a smaller one. Two differences were not tested: DeepSpeed drops second choices first and then divides the remaining gates by their sum, and its router starts uniform.

## Host load on the pipelined step

The first rerun of the study gave 1.11 to 1.15 times the mean over 100 steps on 8 hosts, where the earlier step had 1.002. The machine was overloaded, and work follows measured speed.
The study now also runs each job with all of its hosts on one core, where their measured speeds stay within a few percent. Eight hosts then have 1.000.

Seven equal hosts have 1.053, which misses the aim of 1.05; the earlier step had 1.012. The loads of a short run fit this explanation: a group of three hosts takes 14 of the 32 microbatches,
which is 2% over its share, and its hosts hold 11, 11 and 10 experts, which adds 3%. Spill does not correct that, because it levels each microbatch only to within one expert chunk.
For the same reason, `parallelism.expert_parallel_size = 13` on 13 hosts gave 1.23 over the eight steps that we ran. Both are within the promise of 1.3.
Carrying each host's excess over to the next microbatch's plan should close the gap, and has not been built.

## What the export needed

transformers' `Ernie4_5_MoeForCausalLM` has a softmax router with a selection bias. It differs from Glm4Moe in more than the gates:

- **RoPE pairs neighbouring values,** not the two halves of a head. Permuting the rows of the query and key weights would have made export and import more than
  a copy, so the model turns neighbours when its gates are a softmax.
- **It has no heads of odd width.** Such a model defaults to sigmoid gates.
- **It always divides the gates by their sum,** which at top-1 would leave the router without a gradient. `moe_norm_min = 1` turns that off, and the gate is then the
  probability, as in the Switch Transformer. Its gradient reaches every logit, so top-1 takes the dense backward pass. With more choices the softmax's denominator
  cancels, and the backward pass stays sparse.
- **It reports empty tensors for shared experts as unexpected,** where Glm4Moe requires them.

A job that was saved without `model.gate` means sigmoid, and keeps its fingerprint.

`bench/records/gates-and-bands.jsonl` and `bench/records/loss-against-deepspeed.jsonl` have since been deleted. Commit `4a595146` still has them.
