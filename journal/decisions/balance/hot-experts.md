# A hot expert is lent once in a pass

> **Gone.** The code that this entry measures is in `fbd7cd43`. It was [not restored for 0.2.0](#why-it-was-not-restored).

## The problem

A job from trained weights leaves its routing alone, so spill alone must level its hosts. Spill was made for a chance excess, and lent an expert anew for each microbatch.
A hot expert is lent in every microbatch and to most hosts. Its weights and gradients, 3.3 bytes a parameter each time, all crossed its holder's one link, and each borrower arranged them four times.

`bench/hot_experts.py` showed that the hosts were level, but that a job with one expert at six times its share kept as little as 68% of an even job's goodput.

## The options

| Option | Verdict |
|---|---|
| Replicas of hot experts in the placement, chosen from the last step's demand | It needs new trees and holders whenever demand changes, and does nothing for a first step. It was not built. |
| Moving whole experts by their demand | One hot expert can be more than a host's share, as [the first study](capacity-and-spill.md) found. |
| The lender remembers who has the weights | It cannot know a borrower's memory. It was not built. |
| **The borrower says whether it needs them** | Chosen. It costs one short message before the weights, and the borrower alone decides what it keeps. |
| The same, but only shadows that most microbatches need stay for the pass | It was meant to shorten the step's end. The pipeline below kept 90%, 101% and 83%, and its even job was no faster. It is on the branch `shadows-return-early`. |

Microbatches in flight share one shadow. Up to four in each layer stay for the whole pass, if the host has spare memory. Without any, a shadow goes with its last microbatch.
It then takes 6 bytes a parameter for as long as it lives, where each microbatch in flight took 2. The planner reserves neither for a hot expert.

We had guessed that the plan would have to prefer hosts that already have the expert. A hot expert goes to nearly the same hosts each time anyway, so the plan is unchanged.

## Sums count once

Returning all sums before each [delivery](../step/deliveries.md) would make a [lot](../step/lots.md) wait for messages. But a part may already name any chunks, and whoever adopts it gives each to its holder.
So a shadow's sums are simply in its borrower's part. They move only inside a microbatch's gate, or as the first level of the reduction. Leaving them out of the parts fails the tests of lots and of deliveries.

## Measurements

Eight hosts of one Zen 5 hyperthread formed one group on the rig, with development builds on a busy machine. Each figure is one round of two timed steps, as a share of the even job's goodput in that round with the same program.
Both programs gave the same digests. The even job's router is random, so its hottest expert has 1.5 shares, or 2.8 among 80 experts.

| Job | Links | Before | After | Busiest host in any step |
|---|---|---|---|---|
| 6 shares: top 4 of 24, one layer | 40 MB/s | 96%, 70%, 76% | 111%, 99%, 92% | 1.15 |
| The same | No limit | Not run | 91%, 110%, **86%** | 1.15 |
| A random bias for every expert | No limit | Not run | 109%, 104%, 90% | 1.18 |
| 6 shares, two layers in two stages, microbatches of 1,024 tokens | 40 MB/s | 68%, 68%, 70% | 95%, 93%, 106% | 1.21 |
| 40 shares: top 2 of 80 of width 512, one layer | 40 MB/s | 90%, 90%, 83% | 92%, 102%, 100% | 1.14 |

Equal runs differed by a tenth and more. The even pipeline took 1.08, 1.08, 1.11, 1.10, 0.79 and 0.92 times as long as before, so the further message may cost it something. The other even jobs showed no cost.
Sharing among microbatches and keeping for the pass were not timed apart, and nothing was run on separate machines.

Of 440 fresh simulator seeds, none gave a wrong result. Of the 240 with `--deliveries`, 22 missed [the limits of time](../step/deliveries.md#seeds-that-miss-the-limits-of-time), about as many as before. Each was still computing when it was ended.

## A pipeline's slow hosts

One step of a later run of the pipeline had a host at 1.33 times the mean. That step was not traced, but the search found that a slow host's expert work went to the others of its stage without any limit.
With every second host at 30% of the speed, a plan for 64 machines gave the fast ones 1.54 times the mean. Shares are now pulled towards their mean until the promise holds, so such a job waits longer for its slow hosts.

That limit is no longer needed. [Each host now has a ceiling](../../bugs/balance/sp2-sp4-sp5-hosts-had-no-ceiling.md) in the spill plan itself, which counts the rows that it really gets.

## Why it was not restored

[A patch](hot-experts.patch) has the change on the code of 0.2.0, on top of [overlapping microbatches](../step/overlapping-microbatches.md) and with `bench/hot_experts.py`. Whole layers would not make it useless, since jobs of one stage and wide stages from trained weights would still spill.
It stays out for three reasons.

**It showed no gain this time.** Release builds ran the job with top 4 of 24 and two layers, on eight hosts with links of 40 MB/s, beside three other rigs. Each figure is the mean of three steps, and the digests were equal. A time limit lost the output of a third round.

| Round | Before: even; hot, s | Kept | After: even; hot, s | Kept | Sent by a host of the hot job, MB |
|---|---|---|---|---|---|
| 1 | 10.8; 11.2 | 97% | 11.0; 11.5 | 95% | 152 before, 130 after |
| 2 | 9.3; 10.9 | 85% | 8.1; 9.4 | 86% | 152 before, 127 after |

In the second round the cores themselves were 11% faster for the new program's even job. The bytes fall as they should, but on these slow cores the links were far from full, so this does not refute the earlier figures.
pond, which spills only by chance, took 19.3 against 19.2 s like ocean-128, and 15.2 against 14.6 s and 12.0 against 13.2 s like ocean-16.

**One simulator test fails with it.** Its other timing shows [a weakness of hand-overs](../../bugs/scheduling/a-hand-over-behind-a-slow-task.md), which must be mended first. The tests of the step, of lots and of deliveries pass.

**It would complicate the lists of units.** If each host lists the units that are in its sums, a shadow's sums move from one host's list to another's at the end of a pass, and not within their own microbatch.
A lost borrower would then take a whole pass of its lender's sums with it. Lots and deliveries do not mind, since they count a group's parts only all together.
