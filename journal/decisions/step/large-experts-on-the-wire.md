# What a pipeline of large experts waits for

## Questions for separate machines

1. abyss, cut to six layers, waited for 70 s of a step of 145 s, and sent half as much again as planned. Are spill and the cross-check the cause? Slow
   pairs exist only between machines. The smallest cluster with abyss's stages of eight hosts, and a cut between them, has 16 machines and seven layers.
2. Of the 9 s for which ocean-16 waits, how much is due to unequal speeds, to slow pairs, to the chain of routing rounds, and to the step's two ends?
   The rig was fitted only to their sum. The same 16 machines answer that.
3. The first trace showed hosts that wait because too few microbatches are in flight for their latency. What do a shorter chain and more microbatches gain?
   The same run rehearses the loss of a machine that holds 4 GB of state, and `verify`, before the whole model gets its machines.
4. Does the whole of abyss fit, save, survive a lost machine and reach 39 tokens/s a machine? Its depth, its head and its disks cannot be scaled down together.

## What was changed

**The cross-check sent an expert with every sample.** By count, a host of abyss sent 40 MB of weights for each microbatch, all to one neighbour, and a single
such sample stopped its next microbatch. Checking less often would weaken the check. Keeping every sampled expert at the neighbour would double its replicas.
A pass now draws one of the host's experts and samples only that, correspondingly more often. Every unit keeps its chance, and the weights travel once.

**Spill levelled every microbatch.** A microbatch of abyss is one or two sequences, so it is uneven by chance. Lending an expert moves 39 MB to shift about 300 rows,
and delays the microbatch by 0.5 s. In a pipeline a host has a queue of microbatches, so only its load over the step matters. Each routing leader now keeps an account
of the excess, and spills when that passes what the load promise leaves. An account for the whole layer would need a message, and would gain little more.

**The shared experts lay on the microbatch's path.** They are almost half of abyss's dense work, and need nothing from the routed ones. They now run while the
tokens travel, in both directions, with the same bits.

**A late microbatch held up all later ones,** since capacity is counted in order. In a job of one group, one that fits whatever the others choose now goes ahead.

## Measurements

The job was abyss with seven layers and 32,768 words, on 16 VMs of 8 cores, in one group of two stages. It had 262,144 tokens a step, the sampled head and `int7`
backward. Each row is one run, and all gave the same digests. The first row had other machines than the rest.

| Program | In flight | Seconds between saves | Arithmetic | Waiting | Rows spilled |
|---|---|---|---|---|---|
| Few experts sampled, a leeway of 3%, early room | 10 | 144, 141 | 50 | 63, 67 | 110,000 |
| That with the whole leeway, and shared experts aside | 10 | 142 | 54 | 59 | 70,000 |
| The same | 20 | 107, 107 | 53 | 33, 35 | 64,000 |

**The guess was wrong.** The four changes together gain little that these runs can show: the earlier program took 145 to 164 s with one layer less. They were not timed one by one.
What counted was the number in flight, which the planner had left at 10, since it took a pipeline to be full once its microbatches' work covers their latency.
In the trace they travel in bunches, with one stage busy and the other idle, as in any closed network of queues. A microbatch took 25 s, of which 7 s were its dense
arithmetic. The planner now adds latency and work as squares, and so takes as many in flight as fit. Ten more did not raise the peak of memory by more than 1 GB.

Recomputing activations in order to have more in flight was considered and not built. They are in bfloat16 already, and the experts' inputs must stay, so it would give 1.5 times
as many for 15% more arithmetic.

The last run then lost a machine for good. All copies were back after 19 s, and every expert had processed tokens after 29.9 s. The next step was saved, and `verify` took 86 s.

## The whole model

abyss ran on 64 VMs of 8 cores and 32 GB, from random weights, with 16,384 tokens a machine and the same arithmetic. Fewer than 58 lack the disk. The planner chose four stages and 50 in flight.

| What | Result, from one run |
|---|---|
| Step 1 | 588 s, which is 28 tokens/s a machine: 213 s of arithmetic, 36 of other tasks, 52 in the kernel and 287 of waiting. It was saved 638 s after submission. |
| The fullest host | 21.0 GiB, where 26.9 were planned |
| A machine destroyed | All copies were back after 14 s. Every expert had processed tokens after **79 s**, since a microbatch must climb 28 layers. |
| `verify`, without recomputing | Sound, in 45 s |

A second run on the other 63 was given eight stages and 110 in flight by hand. **It was slower,** and was ended after 640 s with its first step almost done. One VM had lost a quarter of its time to its
neighbours, and its messages to every peer waited for 15 to 70 s, where the median pair took 0.12 s. The job needed all its hosts, so the leader could not set that one aside. The next run needs spares.

Every trace, the small ones too, was busier in the first half of a step than in the second. The cause is arithmetic: 256 sequences make 192 microbatches, so the first 64 have two sequences and the rest have one.
The window counted microbatches, and so held half as many tokens for half of the step. A pipeline's window now counts token chunks, within the same memory. That has not been timed on machines.
