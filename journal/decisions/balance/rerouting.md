# Rerouting, and the dither's gain

**Problem.** A controller is only as good as the shapes that it was tried on, so drops should be impossible by construction. A prototype dealt each expert's room among a round's token chunks, and rerouted
whatever passed its chunk's quota. That moved 25% of job W's assignments to save 0.1%, and cost 1% of loss.

## The rule

In canonical order, an assignment whose expert is full goes to the token's best expert that has room at that moment. Only what overflows moves: 0.21% on W.

| Option | Why not |
|---|---|
| Quotas for each chunk | They reroute a hundred times too much. |
| Rerouting after all of a round's first choices | A later token would take room from an earlier one, which is not causal. |
| The leader applies the rule alone | It would need every token's ranking of all experts, since rerouted tokens fill further experts. |
| Passing the room from host to host | One message after another for each holder and round. |
| **Guessing the room, and trying again where the guess mattered** | Chosen. The others were argued, not built, but for the first. |

The controller steers on the demand before rerouting. So rerouting waits until a microbatch's rounds are over, and sends nothing unless their counts pass the room. A step that leaves the capacity out
and finds no expert above it is still exact. Each try costs one round trip. The bound is rounds times holders, which is 256 in this table. Job R on 16 hosts, over 5 steps of 2 layers:

| | Rerouted, % | Tries in a layer | Routing's share of the computing |
|---|---|---|---|
| Capacity factor 1.25 | 0.0003 | 1, in one layer of the ten | 5.7% |
| 1.05 | 0.05 | 1 to 3 | 6.0% |
| 1.0 | 2.4 | 8 to 15 | 7.5% |
| No controller | 58 | 6 to 11 | 20% |

A cap on the tries would make the result depend on the hosts, so there is none. A holder reroutes on one thread, which would matter only in the last row.

Rerouted assignments are records of the drop log, so they are saved, repaired, forked and verified as drops are. They are kept as long as the job, at about four bytes each.

## One default for every controller

Held-out loss with 128 experts over 300 steps of 16,384 tokens, as the mean of three seeds. The gains are the defaults, which were tuned with sigmoid gates and suit this job badly.

| | `quantile` | `aux` | `sign` | `pid` |
|---|---|---|---|---|
| Dropped, or else rerouted, % | 4.1; 4.8 | 6.2; 7.2 | 51; 50 | 74; 81 |
| Loss with `drop` | 2.878 | 2.927 | 3.142 | 3.236 |
| Loss with `reroute` | 2.874 | 2.924 | 3.038 | 3.197 |

Rerouting was no worse for any, so all reroute. Their steps then take up to 40% longer, since experts compute what was dropped. `bench/balance_study.py` compares controllers by their drops, and sets `drop`.

## What the sweep found

The first 46 drawn jobs had no drops, but three rerouted 29 to 38%. All three were top-1, on bytes or repetitive text. Thousands of tokens there have nearly equal scores and move as one. The dither is meant to
split them, but it follows the bias's error down, and so always stays too small for that error. Percent rerouted, with the held-out loss in brackets:

| Job of the sweep | As it was | 64 rounds | 3 times the dither | 10 times | **The gain** |
|---|---|---|---|---|---|
| 1037: repetitive, top-1 of 256 | 38 (1.02) | 50 (1.03) | 16 (1.10) | 0.8 (1.09) | 1.8 (1.01) |
| 1131: bytes, top-1 of 512, late counts | 29 (4.16) | 24 (4.15) | 6.8 (4.16) | 0.02 (4.17) | 2.9 (4.17) |
| 1136: bytes, top-1 of 96, late counts | 4.3 (3.38) | 3.2 (3.56) | 0.9 (3.43) | 0.02 (3.53) | 1.7 (3.36) |
| 1054: bytes, top-2 of 512, sequences of 4,096 | 1.0 (4.01) | 0.9 (4.00) | 0.04 (4.09) | 0.003 (4.15) | 0.5 (4.01) |
| 1020: bytes, top-2 of 128 | 1.3 (4.13) | 0.2 (4.21) | 0.2 (4.25) | 0.009 (4.30) | 1.2 (4.10) |

More rounds were our first guess, and do not help the worst jobs. More dither for all cures them, but costs up to 4% of loss where it was not needed; in the limit it is routing at random, which no count of
rerouting would show. So each layer has a gain on its dither, which rises only while its demand beyond 1.25 shares is above 1% of its assignments. Of four settings tried on 13 jobs, the fastest to rise was best or near it on nearly all:
a gain that followed the square root of the overflow, aiming at 1.5%, left 4.4% on job 1131. The jobs that chose these constants are numbered from 1001, and the published sweep is of 1 to 200.

The gain changed no bit of a job with sharp changes of mixture (four seeds). On a top-1 job on bytes it changed the held-out loss by +0.23% ± 0.10 at a rate of 0.003, and by +0.1% ± 0.5 at 0.01, over eight seeds.
It acts a step late, and later under `count_lag`, so a job's first steps and sudden repetitive text still reroute much: up to 58% of one step in the published sweep.
A gain that moves within the step was not tried. [docs/guide/balance.md](measurements.md#drops-and-rerouting) has that sweep, whose jobs also have the router's projection; the tables here are from before it.
