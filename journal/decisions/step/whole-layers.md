# Placing whole layers

**Problem.** On 64 machines only 49% of abyss's step was arithmetic ([the runs](the-target-on-machines.md#abyss)). A stage of 16 hosts sends 1.75 MB for each token, and every exchange waits for its slowest host.
By the roofline that placement gives 64 tokens/s a machine if no core ever waits, and the target is 78. A host that holds all 64 experts of a layer sends 0.57 MB, and waits for nobody within the layer.

This entry is about which host holds which layer, and in what memory. Which replica takes a microbatch is [another](dealing.md). Figures from *the event model* are modelled. It plays every task and message of a step,
reproduces six recorded timings, and was 12% too kind to whole layers on one machine. They are for abyss on 128 machines, as the mean of three or four seeds.

## The cuts

The layers lie on [the same line](hosts-for-each-layer.md) as before, with a stage for each host. A cut inside a layer now shares its microbatches, and the hosts on both sides hold all of it.

The earlier cuts followed speeds, and the planner then made sure that any host had room for any stage. That cannot work here. A second layer costs a host 5.2 GB however little of it the host computes,
and the first layer with the second fits no host. So memory and load became limits of the cuts themselves. A walk gives each host in turn all that it can take within a time, its memory and its load, and a bisection finds the least time.
Where a cut falls between two layers, no work can cross it, and the two sides are levelled by themselves. The plan carries the sizes, so that hosts can cut again between steps.

| Deviation of the speeds | 128 hosts | 64 hosts | 7 layers on 16 hosts |
|---|---|---|---|
| 8% | 1.002 | 1.010 | 1.054 |
| 20% | 1.020 | 1.025 | 1.139 |

These are the times of the host at the upper quartile over that of perfect cuts, as the mean of 20 draws. The slowest takes 4% longer, since a host rather finishes a layer than leave a sliver of it to the next.
With seven layers the load limit binds: the dense layer and the head are 23% of the line and have no rows, so all other hosts are at 1.29 times the mean. The limit was therefore raised from 1.25 to 1.28, which took 6% off that job's estimate.

**The head needs a margin.** In the first run on 32 machines, with seven layers, it had 1.55 hosts by its multiply-adds. Its two hosts were busy all step long, and the others for about 78%.
A chunk took it 0.85 s, and 1.05 s with a busy neighbour, where a layer took 2.26 s. It now counts 1.5 times, which by calculation costs the others 2% there and 1% on 128 hosts. That was not timed again, and the table above is without it.
On 16 hosts that margin took the first layer's fourth host, which by calculation makes the step a third longer. So it is 1.15 wherever the wider one would cost over 5%.

| Not built | Why |
|---|---|
| The dense first layer as a stage of its own | Checkpoint chunks are cut by stage, so saved jobs could not have it. Left with the first layer of experts, it only makes that one twice as long, with twice the replicas. |
| The fastest hosts at the ends, where the load limit does not bind | All that it could gain on 128 hosts is the 2% in the table. A measured speed also includes the cost model's error for that host's layer, so a host that moved to the head might seem slow and move back. |
| Shorter intervals for late layers, which start later | The event model gave 612 s with 0, 5 and 10% of tilt. |
| Hosts of one layer only | 128 hosts would give most layers four replicas where they need 4.4, which by calculation loses 10%. |

## Memory

The study allowed a host 2.5 GB beside its layers and its state, and found room for two layers with all their activations. Counted from the code, there is less.

| Of a host's 25.5 GB, on 128 hosts | One layer | Two layers |
|---|---|---|
| State, scratch and buffers | 6.0 | 6.0 |
| Working copies, sums and the dense weights' arrangement | 5.2 | 10.5 |
| Its share of 384 token chunks, if all are recomputed | 5.3 | 5.4 |
| Left | 9.0 | 3.6 |

Only the first three rows are guaranteed. Each host spends the rest in this order.

1. The experts of its main layer stay arranged for the kernels, which takes 2.5 GB.
2. It gets room for up to 35% more microbatches than its share.
3. Weights' gradients may be postponed.
4. A token chunk stores its activations, which takes 51 MB more. One that finds no room recomputes them. That is decided for each chunk, and changes no bit.
5. The second layer's experts stay arranged too.
6. Gate and up values take all that is free at the moment, **including room that is guaranteed to token chunks.** They are dropped when a chunk arrives.

The last point matters because the guarantee is for the worst case. If the head stalls, every layer holds the whole window, but in a normal step the last holds a fifth of it.
With a fixed part of their own, kept values had 1.3 to 3.1 GB on a host of one layer, and none on a host of two. A late host now has about 8 and 5 GB for them.

**With tied embeddings, the first layer's hosts used to arrange the head's matrix,** which they never use, and once more to check that. It took 2.1 GB, and on 128 hosts they recomputed every chunk for lack of it.
Only the last stage's hosts do so now. The planner also counts gate and up values at their real size, where it had assumed `f32`.

### Room, against hosts that slow down

The first plan gave each replica a tenth more room than its share. Then 128 real machines showed neighbours taking up to 45% of a host's time, for minutes. An early layer holds nearly the whole window,
so its other replicas fill up, and the slow one must take what it cannot compute. We added rooms and such hosts to the event model.

| Seconds a step | Steady hosts | A twentieth at half speed |
|---|---|---|
| 384 in flight, with unlimited room | 575 | 615 |
| With a tenth more than the share | 574 | 642 |
| The same, if hosts of two layers postpone nothing | 577 | 644 |
| **With 31% of a host's room more, and 18% in each of two layers** | 575 | **620** |
| 300 in flight, with 44% and 31% more | 590 | 629 |

So room goes before postponed gradients, and a wide window before both. With 1.7, 2.3, 3 and 4 microbatches a host, hidden states in `f32` and unlimited memory, the model gave 703, 638, 612 and 605 s. The planner tries up to 4, and takes 3 on 128 hosts and 2.6 on 64.

### Gradients that arrive at once

Reading the code for the worst case showed one that the plan had missed. A gradient takes 54 MB until it is used, and a replica that has stood still got those of all its microbatches together, which is up to 6 GB.
Counting that for every microbatch would have cut the window to about 230. Now a layer's replicas together send one host about ten gradients, and one more for each that it has used.
A gradient waits in the place that its microbatch has on the host above, so this needs no memory, and no round trip while the receiver keeps up. In `a_host_that_stands_still_gets_only_a_few_of_its_gradients` a host gets 5 of its 22, and all without this.
That test's first form passed without the fix, since routing waited for the host that stood still.

### Memory against runs

abyss with five layers, a quarter of its width and sequences of 1,024 ran on six hosts of one thread, with a limit of 2,200 MiB each. The plan filled the fullest to 2,090 MiB.
A patched allocator reported each step's peak. Each row is one run, with an evaluation. The full size was not run here.

| Run | Allocated, MiB | Resident, MiB |
|---|---|---|
| 18 in flight, three steps | 1,792 | 2,070 |
| 64 in flight, two steps, with some host always stopped for 12 of every 18 s | 1,732 | 1,950 |
| `checks.one_in = 1`, which gets 8 in flight, for one step | 1,492 | 1,507 |

The plan adds up peaks that seldom coincide, such as the head's scratch memory on a host that only checks it.

## Weights and gradients

We expected to need trees among a layer's replicas, so that no owner sends five copies. But every host owns an equal part of every layer. What an owner sends in all is then what a replica receives, which no tree can lower,
and a tree would only add hops before the first layer can begin. A test checks that no host sends a quarter more than the mean. Beyond 16 replicas the earlier grid takes over.

Moving a cut used to forget all replicas, which was rare. Speeds that change within minutes may move the cuts in every step. A chunk now goes on as a difference unless it has a new replica.
By calculation that saves the first layer's hosts 1.2 GB, or 4 s, at the start of such a step. It was not timed.

The cross-check needed little. A ring of three replicas or more sends no expert. A layer with fewer borrows the hosts that have the most memory left, which get only its dense weights.
Samples no longer wait for an idle thread, since the busiest replica has none. A host on probation also holds a recording of each chunk, so it gets about a seventh of its room.

## Microbatches of one sequence

abyss had 768 microbatches a step, of one or two sequences. A whole layer computes those of a microbatch on one host, so the larger ones double the time to fill the line, and the planner kept its wide stages.
New jobs of such a size get one sequence, by the rule `SingleSequences`. It changes the rounding of sums, and how often the bias is corrected.

A model with abyss's routing, sequences and partitions, but two layers of width 64, trained for 150 steps of 32,768 tokens from random weights. That is only a check against gross harm.

| Seed | Held-out loss with 8 microbatches | With 6 | Busiest expert over the mean, with each |
|---|---|---|---|
| 1 | 3.7957 | 3.7960 | 1.012 and 1.012 |
| 2 | 3.8221 | 3.8380 | 1.012 and 1.012 |
| 3 | 3.8068 | 3.7996 | 1.012 and 1.013 |

The mean difference is 0.08% in the rule's favour, which is within the seeds' noise.

## The choice

The planner's model of a pipeline was kept, with the costs of each host's own budget. These are its seconds at 240 GFLOP/s a thread and 285 MB/s, which give 792 s for the run of 797 s on 64 machines.

| Job | Whole layers | Shared experts |
|---|---|---|
| abyss on 128 | 565 | 711 |
| abyss on 64 | 623 | 792 |
| 7 layers on 16 | 157 | 181 |

ocean has too few microbatches, and GLM-4.5-Air's layer fits no host. reef's estimate put whole layers second, but its visits to a layer last milliseconds and nothing models their dealing. So a model needs a billion weights in its experts.

**Whole layers have no deliveries,** so a lost host costs the step under way. On 128 spot hosts the planner therefore still takes wide stages. That ends when a pass can outlive a host.
For that, a layer's replicas are a list with shares, which dealing may skip.

## The gain

The study's model gave this placement alone 46.4 tokens/s a machine, and 49.1 with kept values, against 40.1. That is 1.16 and 1.22 times. **It was not timed by itself,** since the step that runs on it came with dealing and postponed gradients.

One run on 32 machines had seven layers of abyss, with those two and the cheaper arithmetic, but without the head's margin. Its steps took 256 and 218 s, where `79db17ff` took 401 and 280 s.
That is 1.57 times in the first step and 1.28 in the second. Arithmetic alone fell from 198 to 148 s, so the run does not show what the placement gains. The fullest machine used 24.8 GiB.
The turn of a step took about 40 s there, of which the gradients had 25 and the weights 14. The event model assumes 12 s.

## What is left

- A host of two layers recomputes every chunk, and arranges one layer's experts for each use. By the planner's costs that makes it about a fifth slower. Its working copies, 3.2 GB, serve only the next difference and the checks.
- The first step's cuts know no speeds.

## Wrong guesses

- A sliver was first measured against the time that the bisection tried. At long times every second layer was then a sliver, and no line was found for 16 hosts.
- We meant to let a slow host's chunks wait outside its room. With steering or a capacity, younger microbatches wait for older ones, so that can deadlock.
