# A long step delivers its sums several times

## The problem

With [lots](lots.md), a loss cost all that its own group had done in the step, so a job of one group gained nothing. abyss is one or two groups, with steps of ten minutes or more.
If 6% of 128 machines go each hour, one goes every 450 s, and no usual notice outlasts the step. A step of 600 s then takes 450 (e^(600/450) − 1) = 1,260 s, before any cost of restarting.

The difficulty is that a host's sums never stand for whole microbatches. abyss has about a hundred in flight, and each has added to some layers only.

## The options

| Option | Verdict |
|---|---|
| Drain the pipeline, and then copy the sums | Each delivery idles the group for most of a microbatch's passage, which the planner puts at about two minutes. |
| A second set of running sums for the later microbatches | It costs 4 bytes a weight, against 1.2 for a packed copy. |
| Each host copies whenever it likes, and lists the units that are in the copy. Microbatches that are computed again skip those. | It needs half the memory and no agreement, and suits the shortest notice. But the token accounting could no longer show that each unit counts once. |
| **A gate for each bucket.** Later microbatches wait there until the earlier ones have passed and the bucket is packed. | It was built. The oldest microbatch goes first anyway, so a gate is closed for little more than the packing. |

| Where the copy goes | Verdict |
|---|---|
| To the owners | A lost owner takes everybody's sums of its chunks with it, so they need a second place all the same. |
| **To one other host of the group** | It was built. The host half way round is in another rack if any is, and the fullest stages are paired with lighter ones. |
| To parity over several hosts, or to the disks | Either would save about half the memory or more. They are the next things to try. |

Only the chosen options were built.

- **A delivery is agreed on when it is due,** and not fixed when the pass begins. Under churn most passes are a generation's first and have no measured pace, and a notice needs one at once.
- **Copies are cumulative.** A difference is hardly shorter, since a sum's width grows with the logarithm of its terms, and differences would pile up.
- **A group's lots include those that it has carried over.** Before, parts never included each other, so each loss in a step added one to every host, and all but the newest had to fit in a 32nd of its memory.
- **The interval is the cost over 1.5%.** Packing and checking the weights are timed on the slowest host. The bytes on the link are priced by constants, since they travel when no tokens wait
  and their delay says little about their cost. Those constants have not been checked on separate machines.

## Memory is the price

A host keeps its own part and a mirrored one, of the last lot and of the one under way. The first planner reserved that for every long step. abyss on 128 hosts of 25 GiB then
lost its plan of one group with 104 microbatches in flight, and its modelled step grew from 891 to 976 s. So only spot hosts now make a plan pay for it.

## What went wrong

**A delivery copied sums that had already left.** A host without tokens of the last microbatch takes its dense sums away to reduce them, while the others still compute. A delivery
that was under way then copied nothing, and the token accounting, which does not see sums, passed the step. Killing each role at each message of a delivery in the middle of a step
did not show it. Three of 250 random seeds did, by their digests. The reduction now goes through the gates as one more turn.

The first random scenario had steps of 7 to 11 s and saved every third or fourth. That alone comes to about the 30 s in which a job must save, and two seeds failed by it. It now saves every step.

## Measurements

These are single runs of `bench/pool/churn.py --spot --stable 2` with one group and a development build. Every digest that was compared equalled the clean run's.

On eight hosts with a core each and steps of 23 s, a delivery came about every 5 s. Its cost, as the hosts reckoned it, was 44 to 94 ms, and once 158. Whole steps were not timed with and without
deliveries, since the machine's speed drifted by far more than 2%.

The next runs shared very busy cores, so they show mainly what is carried over.

| Job | Scenario | Share of clean goodput, and by processor time | Microbatches that remained in interrupted steps |
|---|---|---|---|
| Four hosts, 32 s a step | `kill:1` | 69%, 87% | 28 and 12 of 40 |
| The same | `term:1`, with 12 s of notice | 99%, 102% | 8 of 40 |
| A PyTorch model with tied embeddings, 27 s a step | `kill:0.7` | 44%, 65% | 133 of 256 |

## What is missing

- The microbatches in flight are lost, and the pipeline must fill again. For abyss we estimate 150 s for a sudden loss and 90 s for a notice, which would leave about 73% and **miss 90%**. It has not been run.
- A last delivery waits for the backward passes that have begun. For abyss that is probably longer than a notice of 25 s.
- After a loss, two parts have only one copy until the next delivery.

## A question for separate machines

A hand-over moves gigabytes of state while the step goes on, and on one machine that costs only copies. Does ocean-16 keep 85% for each machine that is present, when one of its spot machines is replaced
each minute with 30 s of notice? What does it keep without notice? That job needs 16 machines.

**It keeps about a third.** Six of the 16 VMs were stable, and the job had default keys and `min_hosts = 13`. A new host joined as soon as the old one's 30 s were over. This is one run.

| Period | Saved steps | Seconds between saves | Of clean goodput, for each machine present |
|---|---|---|---|
| No changes | 3 to 9 | 16, 17, 20, 18, 17, 19, 17 | |
| Five replaced with notice | 11 to 16 | 40, 27, 27, 16, 114, 107 | 33% |
| Two replaced without | 17 and 18 | 61, 64 | 29% |

No saved step was lost. Copies were back within 14 s, and every expert served again within 26 s. A step was still computed in 19 to 25 s, but only three of ten planned changes ended as hand-overs, and the rest as restarts.
The first save of a generation came 15 s or more after its step. Logs [got new partners](../saving/what-a-change-moves.md), so that nearly the whole state was sent again. One healthy host that had just joined was set aside for its round trips.

Just before, on the same machines, `14289529` saved its steps 4 to 6 every 26.2 s, so the clean run is 1.5 times as fast. Its steps took 1.25 to 1.45 times their cores' busy time.

## Seeds that miss the limits of time

`sim --deliveries` has only one or two microbatches in flight, so its steps can take 15 s and more. Seeds 6081 and 7061 save every third or fourth such step, and miss the 30 s, which is a known issue. For a while the scenario
saved every step to avoid that. A review rejected the change, since it also hid deliveries in steps that are not saved.

Even with every step saved, 97 of 1,200 seeds failed `Recovers` or `Finishes`, and none failed another check. They were 400 each from 3110000, from 3120000 with `--spot --gradient-log`, and from 3130000 with
`--faulty-hardware --slow-parts`. We examined 65. All had the slowest simulated processors, and 63 were pipelines. Each was still computing when it was ended, so none of those is a deadlock.
