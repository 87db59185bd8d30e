# Causal pieces

**The choice.** A sequence may pass a whole layer in equal pieces, forward in order and backward in reverse, so that the next host begins before this one has ended.
The weights' gradients are still computed once. The number of pieces is placement and changes no bit, which needs two sums in another order: rule 4096.
Pieces cost arithmetic, so only a host without a queue uses them. **They gain about 3% of a step in virtual time, where the first study promised 11%.**
That is too little to show on machines, and a visit that is cut costs 9% more arithmetic. **So we gave them up.**

**Only the rule's order of sums is in the code,** since saved jobs follow it. New jobs get it too, as it costs nothing. [One patch](causal-pieces-engine.patch) restores the engine's part.
[Another](causal-pieces.patch) has the step's part, the key `parallelism.pieces` and the bench. The rest of this entry describes the code with both.

## The problem

Of abyss's 1,114 s on 128 machines, [355 were filling, draining and waiting](where-the-time-goes.md). A microbatch is one sequence of 4,096 tokens, and passes 29 stages one after the other, and then the wire.
So the head idles for a whole round trip in every step, and the line needs three microbatches in flight for each host, whose memory would otherwise spare arithmetic.

## What the engine does

| Question | Options | Choice |
|---|---|---|
| What a piece is | A token chunk of its own, with its own gradient. One pass that is told a range of tokens. A pass for each piece, which share some state. | The last. The first costs the experts a third more, and the second would have changed every call. |
| What a layer sees | Positions in the sequence, or a short sequence of its own | A short sequence. Only RoPE and attention know where it begins. |
| The dense weights' gradients | Their factors are packed in spans of 128 or 256 tokens, so a piece's are final. | A piece leaves its factors, and the last piece multiplies all, as it would those of several sequences. |
| The routed experts' gradients | A span of an expert's rows comes from several pieces, and shares a scale. Spans could end with each piece, but then one host would pay for short spans too. | A piece leaves three exact values for each row and column, and they are packed at the end. |
| The keys' gradient | It took its terms head by head, from the first query. Pieces come back from the last. | Under the rule, tile by tile from the last, and head by head within a tile. |
| The norms' and biases' gradients | They took their terms from the first token. Keeping that order would hold 125 MB of copies for a sequence of abyss. | Under the rule each tile has its own sum, and those are added in order. |
| Recomputing | The last piece needs the keys of all. | It recomputes all pieces. |

The rule changes the order of two sums of `f32` and nothing else. In the engine's test the logits are the same, and no gradient moves by more than 1e-5 of its vector's largest.

Three pairs of runs trained two layers of width 64, with sequences of 512, for 150 steps of 8,192 tokens. Their held-out losses were 3.9251, 3.9872 and 3.9348 without the rule, and 3.9263, 3.9871 and 3.9359 with it.
That is 0.02% apart, where the seeds are 1.6% apart.

## What the step does

Hidden states and their gradient always travel in the pass's number of pieces, so each visit can decide by itself whether to compute them one by one. It does so when its first piece arrives, for both directions.

| A visit stays whole | Why |
|---|---|
| If two other visits are ready on its host | Its host may be what sets the line's pace. |
| At the head, and in an evaluation | The head samples its words for the whole chunk. An evaluation is short. |
| If it is a sample | The recording and its check then need no change. The experts' calls of pieces are sampled as any others. |
| Unless it knows that it fits the capacity, whatever its tokens choose | A piece that has left cannot be rerouted. The room does not depend on the microbatch's own counts, so its leader now receives that at once. A visit never waits for it. |
| If the host arranges its experts for each use, or has no memory to spare | It would arrange them for each piece. A sequence's terms take about 0.75 GB in a layer of abyss, and a host needs room for two. |

- **Steering needs nothing new.** A round may begin in one piece and end in the next, and its counts leave when it ends. The leader does not know of pieces.
- **Only one visit on a host may hold room for its terms while it waits for another host.** The second place is for visits whose gradient is complete, so a slow link holds up nothing else.
- **A piece never waits for its credit before the next is computed.** A host below that stood still would otherwise have stopped all backward passes above it.
- **A visit adds nothing until its whole gradient has arrived,** as replay demands. But it may now be given up after it has taken a credit, which it then takes back.
  The second layer sends its gradient only when that is complete, since it may have to arrange a repeat of the first.

## What pieces cost

A piece gives each expert 96 rows in place of 384, and the backward pass writes and reads 450 MB of terms. `cargo bench -p trimtab-engine-native --bench pieces` takes one sequence through one layer of abyss on one core.
These are medians of processor seconds. The first four runs were on a crowded Ice Lake, on which equal work varied by a tenth or more.

| Run | Whole | 2 pieces | 4 pieces |
|---|---|---|---|
| 5 rounds, beside the next | 12.5 | 13.5 | 14.2 |
| 5 rounds | 13.2 | 16.3 | 17.4 |
| 2 rounds, in which clearing fresh pages was 7% of the profile | 13.5 | 13.8 | 14.5 |
| 12 rounds, with an allocator that keeps freed memory | 14.2 | 13.6 | 14.7 |
| **The mean of eight copies on an otherwise idle Zen 4 VM** | **14.9** | **16.0** | **16.2** |

So four pieces cost about 9% of a visit, nearly all of it in the backward pass. The first study had assumed 4%. The bench has gate and up values of bytes and spans of 256.

## What they gain

### In the event model

This is the first study's model with the costs of the run on 128 machines, speeds that deviate by 14%, a twentieth of the hosts at 0.55 of their speed, and the load limit. Each figure is a mean of four or six seeds, and is good to about 1%.
A *cost* is what pieces add to the forward pass and the inputs' gradient.

The first table has the earlier [order of tasks](the-order-of-tasks.md), no load limit, 300 in flight, and cuts every visit. It set the order of the work.

| Each by itself | Step, s | A lone microbatch there and back, s |
|---|---|---|
| No pieces | 819 | 84 |
| Four pieces forward only, at a cost of 2% | 782 | 56 |
| Backward only, at 3% | 770 | 49 |
| Both, at 5% | 769 | 27 |
| That with 200 in flight | 748 | 27 |
| Two pieces, at 2% | 765 | 47 |
| Eight, at 10% | 795 | 18 |
| No pieces, and links that take no time | 766 | 63 |

The second has today's order, and counts the memory of the terms. Four pieces cost 13%.

| Which visits are cut; in flight | Step, s | With arithmetic 1.75 times as fast |
|---|---|---|
| None; 384 | 799 | 487 |
| None; 300 | 812 | 490 |
| All; 300 | 821 | 495 |
| Those on idle hosts; 300 | 798 | 477 |
| **Those on hosts with under 1 s of ready work; 300** | **786** | **462** |
| Under 2 s; 300 | 788 | 465 |
| Those on idle hosts, decided anew for the backward pass; 300 | 788 | 470 |

**Cutting every visit loses.** A line runs at the pace of its busiest layer, whose hosts never wait and so only pay. We had built it that way first, and found this only when we put the measured cost into the model.
Cutting just the first and last microbatches of a step gained 1% with 32 at each end, and 2% with 128: the last ones are presumably slow because of queues, and not because of their own length.

### In virtual time

The real step ran a tiny model on a paused clock, with abyss's costs ([a second patch](causal-pieces-in-virtual-time.patch), for an earlier form of the first). So the decisions, the room for terms, credits and dealing are the real code, and all times are modelled.
Pieces cost 10%, which is what the Zen 4 gave, and nothing is dropped. These are first steps of 8 layers on 32 hosts, with two seeds.

| In flight for each host | No pieces, s | Four pieces, s | Visits that were cut | Four pieces, whatever the queue |
|---|---|---|---|---|
| 3 | 170, 171 | **165, 164** | 33% | |
| 2.3 | 173, 177 | 165, 171 | 42% | 167, 170 |
| 1.7 | | 170, 176 | 51% | |

With a capacity factor of 1.25 the first seed gave 170 and 169 s, since a quarter of the visits were cut: late in so small a step, a microbatch is sure to fit only within six of the oldest that is uncounted.

At full depth, with 28 layers on 64 hosts and 2.6 in flight for each, one seed gave 584 s without pieces and **569 s** with them. The hosts were busy for 430 and 447 s, so pieces took 32 s of waiting and gave 17 back.
Virtual time leaves out the kept values that their memory displaces, which is about 1% by calculation. They have not been timed on separate machines.

## What remains

With the patch, the simulator's `pipelines_of_whole_layers_pass` fails in seed 5: one host has 1.5 times the mean load in layer 1. That job is too short for pieces, so only the order of messages differs.
The steward sends a visit's room before its grant, a routing leader receives the room beside its rounds, and a visit's sending and receiving are polled beside its work.
The same seed had failed with 1.75 times the mean while replay was being built, without this patch. What fails is the check of a single layer, and not that of a host's sum, which the dealer limits.
The checker applies it where a record looks as if the layer's hosts were due equal shares (`equal_holders` in `chaos/src/history/load.rs`), which replicas that are dealt to are not. So the test may be what is wrong. That is from reading alone.
The cause must be found and fixed first, and then the whole suite must run, which it has not.

The patch's own tests pass: random pipelines with steering, capacities, adapters, recomputing and samples have one host's digests, also when hosts are lost between two pieces. No test shows that a credit is taken back.
The planner's estimate knows nothing of pieces.

## What was not built

| Idea | Modelled gain | What it needs |
|---|---|---|
| Deciding anew for the backward pass | 1 to 2.5% more | Kept gate and up values that can be read in other runs of rows, and experts that take several pieces as one |
| Pieces in the dense stage alone, which hides the links and costs the experts nothing | 1 to 3% by itself, and nothing on top of the last | The same joining of pieces |
| Terms in bfloat16, for half the memory | About 1%, by estimate | A rule, and a rounding on hosts that have no pieces |

## Dealing, looked at again

[Dealing had lost 6%](dealing.md) to fixed shares at full depth on steady machines, in one seed.
The same seed in the same virtual time no longer shows that. These are first steps of 28 layers on 64 hosts, without pieces.

| Seconds | Fixed shares | Dealt |
|---|---|---|
| Then, with hidden states in four bytes | 691 | 730 |
| Now, with those, and no lead for forward passes | 694 | 659 |
| With two bytes | 660 | 559 |
| With the lead too, as it ships | 651 | 559 |

Fixed shares give what they gave, so the dealt line has gained 10% since. Between the first two rows, experts stopped preempting older microbatches, and the steward took over the beginning of microbatches and the routing's messages.
We did not find out which of those it was.

Bids that count a host's recent idleness, or weigh held visits by 0.01 to 0.64, were within 1% of today's or worse in the event model, in 16 combinations. Bids that lean toward the planned shares were no better on the whole. The ranking is unchanged.

**The slow first step** probably came from the order of tasks. The model gave the oldest microbatch the whole host, and its first gradient came back in 42 s where the machines took 116.
There, any ready task came before helping, and a younger microbatch's experts preempted an older one's dense stage.
