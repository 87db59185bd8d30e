# Filling the line, and riding out slow hosts

## The problem

Of abyss's first step of 559 s on 128 machines, [204 s were waiting](where-the-time-goes.md#with-replay-on-a-spot-fleet). The first microbatch needed 150 s there and back, for 40 s of arithmetic.
We read the traces of four hosts from a run of 14 layers on 32 Zen 4 machines, whose first step had 32 microbatches and whose second had 256.

| Suspect | What the traces showed |
|---|---|
| The links | Hidden states took a median of 0.09 to 0.24 s from host to host. Earlier studies had assumed 0.5 s. |
| Credits for gradients | 99% of the gradients left within 0.02 s. |
| Serial sections | A lone forward pass kept all eight threads busy for nearly all of its 0.8 s. Threads that did not help a backward pass had other microbatches' experts, as the forward lead demands. |
| **The cross-check** | A host's first token chunk is always a sample, so the first microbatches are samples in every layer. On one host that added 0.4 s to passing it on, and 0.7 s on one thread before its backward pass. Checking the neighbour's sample took 10 core-seconds, ahead of all other work. |
| **Fresh memory** | A layer's first gradient touches 3.2 GB of sums. Those additions took 5.3 core-seconds in the second step, where later ones took 2.2. In a first step the machine's own host must supply the pages too. |
| **Queues** | A tenth of the forward passes waited over 21 s on a host of two layers, and over 14 s on a host in the middle of the line. |

While the line fills, all layers compute forward at their full pace. So what a host does once is added up over all 28 layers.

## The options

[An event model](filling-the-line.cpp) adds the plan's budgets of memory and those single costs to [the earlier one](the-order-of-tasks.md). **Its seconds are modelled,** and leave out the 19 s of the weights.
Each is a mean of 32 seeds for abyss on 128 hosts, and is good to about 4 s. The hosts compute for 323 to 344 s.

| Each by itself | A first step, with speeds that deviate by 15% and a twentieth of the hosts at 0.45 | A later step, with 12% and a fiftieth | A later step, with 8% and none |
|---|---|---|---|
| Before | 481 | 427 | 395 |
| A first sample costs 0.3 s each way, in place of 0.8 | 460 | | |
| The sums' memory is there before the first gradient | 470 | 427 | 396 |
| Postponed gradients borrow unused room | 463 | 407 | 392 |
| 294 in flight, in place of 384 | 474 | 420 | 392 |
| **All four** | **426** | **398** | **376** |

All four were built, and none changes a bit. **None was timed by itself on separate machines,** and the sample's new cost is a guess.

- **A sample's large values are copied once,** where they were copied three times. Its check comes after the microbatches that fill the line.
- **Idle threads touch the sums' memory** once the weights have arrived.
- **Postponed gradients borrow room** that no visit needs, up to four times their own allowance. A late layer has room for the whole window, and holds a fifth of it.
  A host that slows down can then leave a quarter of its work for later. A loan cannot be dropped as kept values can, so the host bids with less room and a longer queue until it has added them.
- **A line of over 27 hosts has at most 2.3 microbatches in flight for each.** The planner had taken 3 and 4. Further ones only wait at slow hosts, displace kept values and lengthen the drain.
  With links of 0.45 s the model still gave 427 s against 435, and for 14 layers on 32 hosts 203 against 223.

## Checks of the model

The real step ran a tiny model on a paused clock, with abyss's own plan for 128 hosts ([the patch](filling-the-line-in-virtual-time.patch)). Dealing, credits, routing's order and the use of memory are the shipped code.
All times are modelled, and samples, fresh memory and weights are left out. These are first steps, with speeds that deviate by 12% and a fortieth of the hosts at 0.55.

| Seconds | Seed 1 | Seed 2 |
|---|---|---|
| Before | 472 | 468 |
| Postponed gradients borrow | 448 | 418 |
| That with 294 in flight | 437 | 412 |

Six real hosts with a limit of 800 MiB trained a model of five layers, with the digests of the code before. The fullest process had 740 MiB, against 720 before, and 748 while one host was always stopped.

**The cheaper copies showed no gain on one crowded machine.** Three pairs of runs had abyss's width and three microbatches. A microbatch's dense tasks took 3.9, 5.0 and 2.8 core-seconds before, and 3.6, 3.9 and 3.4 after.
Checking took 10.0, 10.6 and 8.3 before, and 10.8, 10.6 and 9.8 after. The model's 21 s may therefore be too much.

## What is left

In the first seed the step ended with one slow host of two layers, which worked alone for about 40 s. Such a host recomputes everything and has no room to lend. Only the first layer's visits can be [repeated elsewhere](replay.md).

## What did not help

These had 8 or 12 seeds, and differences of under 10 s are noise.

| Change | Result |
|---|---|
| A forward lead of 0.3, 0.8, 0.9 or 1.2 windows, or one that falls less along the line | 9 to 64 s worse. A lead of 0.45 made no difference. |
| Cuts that give late layers 8 to 16% less or 8% more, or that know what a second layer costs | No gain |
| Other weights for held visits, other pacing of the load limit, other margins for the head or the rooms | No gain |
| Borrowing only while the line drains | 1 to 5 s |
| Borrowing that displaces kept values | 5 to 8 s, where leaving those gave 11 to 17 |
| A fixed allowance of 2.5 GB for postponed gradients | No gain, or 16 s worse |
| 2 GB more for the plan | 13 to 15 s. The fullest machine already uses 27 GiB. |
| No first sample at all | 13 s more than the cheaper one. A host that is always wrong could then get a step saved. |

## Wrong guesses

- We took the dense backward pass for serial, since it had 3.6 core-seconds in 0.76 s. Its helpers were busy with other tasks.
- The real step in virtual time first took 2,624 s. Its tiny job's microbatches were longer than planned, which shrank every room.
