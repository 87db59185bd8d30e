# Replaying microbatches, so that a pass outlives a host

## The problem

On whole layers a lost host cost the whole step. abyss has steps of about 800 s and a loss every 470 s, so a loss may cost about 45 s if the job is to keep 90% of its goodput.
An event model gave 70% for a restart that keeps the survivors' sums, since the line must fill again, and 93% for a pass that goes on. A prototype had shown that masked replay is exact, but without a network, steering or a capacity.

This entry is about the pass. What the leader and the next generation do is [another](../scheduling/outliving-a-host.md).

## The options

Only the chosen ones were built.

| When the lost work runs again | Verdict |
|---|---|
| In a second round, after the first has drained | Hosts could compare their lists in peace. But a round trip took 140 s on machines, and younger microbatches cannot be routed without one that was broken off. |
| **At once, among the others** | Nothing drains. It needs somebody who knows what each layer lacks while that changes. |

| Who knows that | Verdict |
|---|---|
| The replica that had the microbatch before | A replay would go to the same replicas, which need no word from anybody. But it must wait for their room, and two neighbours that are lost together take the knowledge along. |
| A steward for each layer | 28 of 128 hosts could then not be lost, or their books would have to be rebuilt from the others'. |
| **One steward, rank 0** | It grants each visit, and says whether that adds. Each microbatch is then counted once by one pure data structure, whenever other hosts hear of a loss. |

**This reverses a choice in [dealing](dealing.md),** which turned down a counter on one host. The price is real. Rank 0's loss restarts the step, and while it is frozen no visit begins.
It handles about eight short messages for each visit, which is calculated as 280 a second for abyss on 128 hosts and grows with the pool. A grant's round trip passes while the hidden states travel.
In return the stewards of partitions, the tree that closed a span and the rule for who begins a microbatch are gone.

| A visit whose neighbour is lost | Verdict |
|---|---|
| Below the loss, it waits for a gradient that will never come | It is given up, and has added nothing. |
| Above, it could be given up too | That would save the rest of its way, but a gradient and its credit may be crossing the word. |
| **Above, it goes on** | Its layer counts it, and later microbatches get its routing without delay. The replay begins when it has ended. |

Each run of a microbatch has its own tags and each visit its own accounts, so a visit can be dropped at any moment before its gradient arrives. A replayed visit that adds nothing postpones its weights' gradients and drops them.
Below the lowest layer that lacks the microbatch, it ends as soon as it has passed its hidden states on.

**The same routes.** The steward keeps each microbatch's progress and room, and sends them again. It compares a replay's demand with the first, and refuses the step if they differ.

**No deadlock with less room.** The window shrinks to the remaining room, but what is in flight does not. So a run that was broken off begins again beyond the window, and the oldest unfinished microbatch may overdraw one replica.

## A notice

The leaver stops bidding, gives up the visits that have no gradient yet, and hands in its sums. We assume 1.5 GB for a layer's packed sums, which the median pair of machines would carry in 37 s. So they go to four heirs at once.
Each keeps its stripe as a share of its own, and adds nothing to its sums. A stripe counts only together with the other three, since the lists travel with the first and could not show that another is missing.

## Stragglers

138 s of abyss's 1,114 were [one slow replica of the first layer](where-the-time-goes.md). Giving up its visits and replaying them would cost a trip through the whole line.
But most of their gradients are waiting for credit in the second layer, and the first layer's inputs are only tokens. So a gradient that has waited for a second asks for bids, and goes to a replica with a third of the holder's queue, which repeats the forward pass.
The same saves the replay of what a lost replica of the first layer had in flight.

## Measurements

### Exactness

A test runs random small jobs on 9 to 16 hosts with the real engine, and with steering, capacities, rerouting, adapters and tied embeddings. Up to three hosts are killed, falsely suspected or given a notice, and each survivor hears of that at a time of its own.
Of 969 such jobs, all that ended had one host's digest, and two hung ([below](#what-went-wrong)). With the fix, those two (seeds 1173 and 2394) and the first 400 passed. In 338 of the first 400 the next generation computed nothing. We did not sort the others by cause: the test also takes rank 0, last replicas, and hosts whose weights are under way.

### In virtual time

The real pass ran a tiny model on a paused clock, as for [dealing](dealing.md#in-virtual-time) ([the patch](replay-in-virtual-time.patch)). **Dealing, routing and the ledger are the shipped code, and all costs are modelled.**
The times end when the pass is complete, so they leave out the weights, the reduction and the change of generation. A loss is known after 6 s. Each figure is one run of one seed, and on a shorter line seeds differed by up to 13%.

These have 128 hosts, 28 layers, 1,024 microbatches and 384 in flight. The clean pass takes 540 s, of which the mean host computes for 409.

| What happens | Replays | More work for the mean host, s | Longer by, s | Before the limit was raised |
|---|---|---|---|---|
| Rank 32 is lost after 150 s | 84 | 23 | 27 | |
| Rank 3, of the first layer, after 300 s | 54 | 18 | 20 | 31 |
| Rank 45 after 300 s | 181 | 48 | 71 | |
| Rank 64 after 300 s | 183 | 45 | 81 | 165 |
| Rank 100 after 450 s | 258 | 52 | 124 | |
| Rank 64 has a notice after 300 s, and has handed in its sums 19 s later | 43 | 10 | 12 | 21 |

- The five sudden losses cost 65 s on average, or 12% of the pass, and the notice 2%. With half of each, and one change in 470 s, that is **8% by calculation,** before what a change of generation costs. So 90% is within reach, with little to spare.
- A late loss is the dearest. Its layer has the most to do again, and no time is left in which its neighbours could help.
- When the first layer's fastest replica falls to 0.45 of its speed after 380 s, the pass takes 571 s without repeats and **547 s with them.** Six visits were repeated.
  With 7 or 14 layers they gained nothing, since a replica then holds few more microbatches than it has credit for.

**The load limit.** These have 64 hosts and 14 layers, and one of three neighbours is lost after 200 s. The clean pass takes 389 s, and a loss adds 25 s of work.

| Longer by, s | Rank 30 | Rank 31 | Rank 32 |
|---|---|---|---|
| With the usual limit | 69 | 113 | 73 |
| If replays that add nothing are no load | 44 | 92 | 73 |
| With no limit after the loss | 31 | 38 | 31 |

What ships counts no such replays, and raises the limit by a quarter, so that a far faster host still cannot take everything. Without any limit the clean pass took 374 s, so part of the last row's gain is not the loss's.

## What went wrong

- **The load limit doubled the cost of a loss,** as the table shows. We had thought of it as a matter between fast and slow hosts. The excess of earlier steps now outlives the generation, or a loss in every step would break the load promise.
- **The book would have taken half a gigabyte** on rank 0, and as much again for the share. We had guessed 2 kB for a partition's progress, and it has every expert's margins, which is 20 kB by calculation.
  Once a microbatch has been routed, the book keeps only the biases that it used.
- A host that had sealed its share waited for a link that was still being opened to one that had left. Two of the random jobs hung in that way, since meshes inside a process have no timeouts.
- We first planned to change owners inside the generation, with holes in the collectives. Letting the next generation finish the step needs neither, and also covers a loss during the reduction.

## Relieving the short layer

This was designed on paper, and **nothing of it was built or measured.** By the table above, the five sudden losses on 128 hosts cost 65 s, of which 37 are work that runs again. So relief could gain about 28 s a loss there, and more on a short line.

| Who takes the layer up | Verdict |
|---|---|
| A neighbour, within the pass | It has links and a rank. But it needs 5.2 GB for weights and sums, and the fullest machine had 27 of its 32 in use by activations that it cannot drop. |
| A newcomer, within the pass | It has the memory, but a pass's ranks are fixed in its mesh, its owners' trees, its ring of checks and its accounts. A replacement also arrives minutes after the loss. |
| A newcomer, in a second pass beside the first | The replays need the whole line below the short layer, so the two passes would compete for the same room. |
| **A spare that has a rank from the start** | It seems the simplest. It costs one host in 128 throughout, which is 4 s of a step of 540. |

The spare would be a member that owns chunks and holds no layer. These steps would give it one:

1. On a loss, the steward names the span with the least room left, and a replica of it that sends the spare its working copies. Their checksums travel with every sum, so owners already refuse wrong weights.
2. The spare fills the span's buckets in `LoadedModel`, which must stay unset until then, and reports that it is ready.
3. The steward adds it to the ledger's replicas, which widens the window, and tells the hosts of the neighbouring spans. They ask it for bids from then on. Grants keep the lists disjoint as before.
4. The pass is wound up already, so the spare's sums end in a share and go straight to the owners. No gradient tree changes.

Its samples need a checker, and it serves only the first loss of a step. Its weights would take about 40 s from one replica at the median pair's rate, so it gains little for a loss in a step's last two minutes, which is the dearest.

## What is missing

- **A newcomer computes only from the next step on.** It would need a place in a running mesh and a layer's weights. Hosts of two layers shift the load along the line instead, and the tables bound what it could gain: the time beyond the extra work.
  On 32 machines, before the limit was raised, a loss made a step of about 200 s take 251 and a notice 248, and the short layer was saturated to the end.
  A neighbour could take that layer up from a replica's working copies. It needs 5.2 GB, a stage that can be loaded late in `LoadedModel`, and a word from the steward that adds it to the span's replicas.
- The ring of the cross-check is not mended, so the host before a lost one is unchecked for the rest of the pass. It makes up for those samples later.
- An heir that leaves does not pass its stripes on, so the first leaver's microbatches then run again.
- Only the first layer's visits can be repeated. Other layers would have to keep their outputs.
- A slow replica keeps the ten or so gradients that it has credit for.
