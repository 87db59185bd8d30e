# Measurements of balance and loss

These were in [the guide](../../../docs/guide/balance.md) up to `ab8e1761`, which now has only their conclusions.

## Drops and rerouting

With the defaults, **none of 200 jobs of random shapes dropped an assignment.** Half rerouted under 0.01%, nine in ten at most 1.3%, and all but one under 3%. That one rerouted 7.9%:
it has top-1 of 1,024 experts, 16,384 tokens a step, repetitive text and late counts.

The jobs have hidden sizes of 64 to 1,024, 2 to 12 layers, sequences of 128 to 8,192, 8 to 1,024 experts, top-1 to top-8, and bytes to 32,768 words or repetitive text. Each runs for 20 to 30 steps, with a
change of mixture. They are capped in cost, so wide ones are shallow, and most have 32,768 tokens a step or fewer. None was used for tuning.

Job R has 512 experts, top-2, hidden 256, sequences of 512 and 32,768 tokens a step. L has 8 layers, sequences of 4,096 and 262,144 tokens, and W is R with 4 layers. Figures are percent, from step 1, for one seed.

| Job | Steps | Dropped | Rerouted | Dropped with `overflow = "drop"` | Dropped by `e16754d` |
|---|---|---|---|---|---|
| R | 10 | 0 | 0.001 | 0.004 | 6.6 |
| L | 10 | 0 | 0.08 | 0.06 | 14.3 |
| L with 4,194,304 tokens, on four machines | 10 | 0 | 0.002 | | |
| R, `count_lag = 2` | 10 | 0 | 0.10 | | |
| The same | 100 | 0 | 0.90 | | |
| L, `count_lag = 2` | 10 | 0 | 0.14 | | |
| ocean, on 16 machines | 30 | 0 | 0.0006 | | 2.7, in 4 steps |
| W at capacity factor 1.05 | 200 | 0 | 1.9 | | |

So the bias does nearly all the work, and rerouting is the guarantee. Single steps and experts fare worse than these means:

- In 15 of the 200 jobs, some step rerouted over 10%, and the worst 58%.
- In 5 of them, some expert's demand was both above 3 and below 0.2 times its share. No expert of R, L or W swung so. With late counts, R's lay between 0.38 and 4.5 shares over 100 steps.
  The two of the five that have late counts no longer swing, since bursts now raise the dither within the step. The other three have one or two such experts each ([T5](../../bugs/balance/t5-swings.md)).

`bench/routing_sweep.py 1-200` and `bench/routing_sweep.py R L` rerun these, in about 11 core-hours and half of one. The records are `bench/records/routing-*.jsonl`, with the arithmetic of `0ebd0a8`.

## Loss against an auxiliary loss

**`steer` is not reliably as good as a dropless auxiliary loss.** It is ahead on some jobs, and 1 to 3% behind on others, including the largest. The rival is the best of three weights, with the
router's projection and the gate's scale wherever they help it. It is allowed any load, and would drop 12 to 60% of its assignments at capacity factor 1.25. `steer` dropped none.

Held-out loss at `a3b4286`, in percent above the other, with standard errors over paired seeds:

| Job | Seeds | Against the rival | Its weight | The aim | Against `e16754d` |
|---|---|---|---|---|---|
| W, 200 steps | 6 | +1.0 ± 0.5 | 0.003 | 0.3: **missed** | −7.2 ± 0.6 |
| Top-1, rate 0.003 | 6 | −1.5 ± 0.5 | 0.03 | 1: met | |
| Top-1, rate 0.01 | 6 | +3.1 ± 0.7 | 0.3 | 1: **missed** | |
| Sharp changes of mixture | 6 | +0.5 ± 0.1 | 0.1 | 1: met | |
| tide-8 | 6 | | | | −0.3 ± 0.3 |
| Hidden 512, 512 experts, 1,000 steps | 3 | +1.8 ± 0.4 | 0.01, chosen on another seed | 0.5: **missed** | −0.1, on one seed |

W's loss at capacity factor 1.05 is 0.07% ± 0.16 above that at 1.25. Against the weights 0.01 and 0.03 it is +0.1 ± 0.6 and +1.0 ± 0.9.

![Held-out loss over 1,000 steps, for three seeds](../../../bench/records/balance/long.png)

**The long job does not confirm W's gain over `e16754d`.** The two curves of seed 3 lie on each other throughout, and the old version dropped only 0.03% there. So that gain may be faster early learning only.
`steer` leads the rival for 100 to 200 steps. The loss then takes a second fall, which the rival reaches up to 100 steps sooner, and the gap narrows again without closing.
Without the projection, two seeds ended within 0.1% of the same loss. `bench/accuracy_study.py` reruns all of these.

### Against no balancing, and at the same capacity

Held-out loss of `steer` at `570433e`, in percent above the other, over paired seeds. The auxiliary loss has the settings that were best above, and was not tuned again.

| Job | Seeds | No balancing and no capacity | Auxiliary loss at capacity factor 1.25 | It rerouted | Auxiliary loss with no capacity |
|---|---|---|---|---|---|
| Top-1, rate 0.01 | 6 | −7.8 ± 1.0 | **+3.4 ± 0.7** | 19% | +2.1 ± 0.8 |
| Sharp changes of mixture | 3 | +0.2 ± 0.3 | −0.2 ± 0.3 | 15% | +0.3 ± 0.5 |

So on these two jobs balancing costs nothing that can be measured against not balancing, which puts 70% and 42% of the assignments over capacity. But the same capacity does not
close the gap on top-1: rerouting costs the auxiliary loss nothing there. `steer` rerouted under 0.1%. W and the long job were not run.

A looser target does not close it either. Where `steer` let an expert keep any load from 0.5 to 1.15 shares, the loss of the top-1 job rose from 1.779 to 1.818, and with any load up to 1.2 shares to 1.901
([journal](../../bugs/balance/k10-loss-above-an-auxiliary-loss.md)).

```sh
study="bench/accuracy_study.py --records bench/records/accuracy-other-rivals.jsonl"
aux=aux=0.3,model.router_projection=false,model.gate_scale=1
$study --jobs top-1-fast --rules steer none $aux $aux,balance.capacity_factor=1.25 --seeds 1 2 3 4 5 6
$study --jobs sharp --rules steer none aux=0.1 aux=0.1,balance.capacity_factor=1.25 --seeds 1 2 3
```

## Results

These are older than the above. All are from `trimtab run` at `4e27161`, with capacity factor 1.25 and counting from step 1, unless the text says otherwise.
`bench/balance_study.py` reruns the figures on drops, oscillation and hosts, and [balance/results.md](../../../bench/records/balance/results.md) lists every run.
`bench/accuracy_study.py` reruns those on loss and long sequences, which are in `bench/records/accuracy.jsonl`.

### Held-out loss

The baseline is the same model with an auxiliary loss in place of the bias, and **no drops**. Its weight was tuned on the first job
([journal](softmax-gates.md)). "Over capacity" is the share of assignments that capacity factor 1.25 would drop. Errors are standard
errors over paired seeds, and a negative figure favours `steer`.

| Job | Seeds | Loss of `steer` against the baseline | On its worst source | Over capacity: `steer` | Baseline |
|---|---|---|---|---|---|
| 32 experts, top-2, 400 steps of 16,384 tokens | 8 | −0.80% ± 0.20 | −0.50% | under 0.0001% | 4.1% |
| The same with four changes of mixture | 3 | −0.46% ± 0.49 | −0.16% | under 0.0001% | 6.9% |
| Hidden 256, 4 layers, 64 experts, top-8, 30 million tokens, four changes | **1** | −0.74% | −0.22% | 0 | 5.4% |

The last row is from about `3f3f9bf`, with one seed and one weight (0.01, against 0.03 above). It shows only that the two are close at that size.

On the first job:

- The loss is 1.13% ± 0.25 below that of `ea8e7e9`, which had sigmoid gates (8 seeds).
- It is 0.20% ± 0.26 **above** that of DeepSpeed-MoE with its own router, which drops 6.0% of assignments (16 seeds). That is a tie, and the aim was to be ahead.
  DeepSpeed does better than our own auxiliary loss, and [we have not found why](softmax-gates.md#trying-to-get-ahead-of-deepspeed-moe).

The other bias rules were compared at `ea8e7e9`, with sigmoid gates and three seeds. They dropped nothing, and had the gains that gave them the lowest loss.
Over 1,000 steps with 64 experts, `steer` was at most 0.15% above any of them, and 14.5% below a dense model of equal active FLOPs. On tide-8 it was 0.67% above
`sign`, which misses the aim of 0.5%; over eleven seeds the gap was 0.41% ± 0.26.

### Against other controllers

These runs are from before rerouting and runs of positions. Percent of assignments dropped over 160 steps with a change of mixture, for one seed. A lag is the number of steps by which
[global counts arrive late](#late-counts). "Bytes" has bytes as tokens. Jobs other than tide-8 have experts of width 64.

| | No lag | Lag 1 | Lag 2 | Lag 4 | Bytes | Bytes, lag 2 |
|---|---|---|---|---|---|---|
| tide-8 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 | 0.000 |
| 512 experts, 131,072 tokens a step | 0.001 | 0.033 | 0.036 | 0.064 | 0.017 | 0.15 |

The other controllers were tuned with sigmoid gates, so this comparison and both plots have those:

| 512 experts | `steer` | `quantile` | `pid` | `sign` | `aux` |
|---|---|---|---|---|---|
| No lag | 0.009 | 13 | 12 | 21 | 24 |
| Lag 2 | 0.31 | 31 | 52 | 47 | |

Their gains were tuned for drops on a job with 64 experts. At `ea8e7e9`, lower gains did not help with a lag: the best dropped 36%.

The defaults drop under 0.02% with 4 to 64 experts, top-1 to top-8, and learning rates from 0.001 to 0.01; top-1 on bytes drops 0.06%.
With six sequences of 4,096 in a step, 64 experts and top-8, they drop nothing at hidden 64. At hidden 512 with 8 layers they dropped under 0.0001%,
but that job ran at about `3f3f9bf` and for only 40 steps.

### Late counts

`balance.count_lag` delays the *global* counts by that many steps. It does not delay everything:

- **Late:** what the rest of the batch did. It sets the bias that each step starts from, and the saved bias.
- **Not late:** a balance group's own counts. A group stands for what one host knows by itself: at most 32,768 tokens and an eighth of the batch, whatever
  `hosts` is. Within the step it corrects its own bias from them.
- **Never late:** the counts that decide rerouting, drops and dispatch. They are always exact.

With 64 experts, 32,768 tokens a step, a lag of 2 and groups of 4,096, `steer` drops nothing. With `balance.slices = 1` the bias gets no counts from the
current step at all. `steer` then acts once a step, as the other rules do, and with `overflow = "drop"` the same job drops **9.7%**.

### Oscillation

![The worst expert's load by step, with counts two steps late](../../../bench/records/balance/swings.png)

An expert *swings* if it is both above 3 and below 0.2 times its share within 10 steps, leaving out the first 50 steps
and the 10 after the shift. With counts two steps late, 110 to 920 of the two layers' 1,024 experts swing under the
other controllers. Under `steer` none does in any run of the two tables above.

### Host load

The busiest host over the mean, on tide-8. Work follows each host's measured speed, so each job ran in two ways. Its hosts either shared one core, which makes them
equally fast, or competed with other programs on an overloaded machine.

| | Equal hosts: worst step and layer | Worst 100 steps | Overloaded machine: worst step and layer | Worst 100 steps |
|---|---|---|---|---|
| 8 hosts | 1.000 | 1.000 | 1.250 | 1.107 |
| 8 hosts, no capacity | 1.000 | 1.000 | 1.250 | 1.150 |
| 7 hosts, no capacity | 1.070 | **1.053** | 1.133 | 1.026 |
| 13 hosts, no capacity | 1.059 | 1.019 | 1.158 | 1.103 |
| The same on bytes | 1.144 | 1.037 | 1.163 | 1.082 |
| 8 hosts, no capacity, no spill | 1.022 | 1.002 | 1.022 | 1.002 |
| The same on bytes | 1.039 | 1.003 | 1.039 | 1.003 |
| 13 hosts, no capacity and no controller | 1.097 | 1.055 | 1.196 | 1.113 |

No step passed 1.25, and the promise of 1.3 over any 100 steps holds. The stricter aim of 1.05 over 100 steps on equal hosts is **missed** with 7 hosts.
Replica groups take whole microbatches and spill moves whole expert chunks, so a small imbalance can stay on the same hosts
([journal](softmax-gates.md#host-load-on-the-pipelined-step)).

### Cost

Scores, top-k and steering together took 0.3% of a step with reef. With tide-128, which scores every token against 512 tiny experts, they took 4.5 to 8%
(`bench/records/machines/streaming-step.jsonl`, at `7a909a0` and `82a801b`). What [`trimtab.torch.steer`](../../../docs/guide/python.md) costs on a GPU is **unmeasured**.

`bench/records/machines/streaming-step.jsonl` has since been deleted. Commit `4a595146` still has it.
