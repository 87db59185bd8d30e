# A lost host costs one group's part of a step

## The problem

Any lost host discarded the step on all hosts. With a loss every three steps, a job kept about half of its goodput. With one every 0.75 steps it kept 13%,
and a job whose steps outlast the gaps never saves. Yet the groups never exchange tokens, and their sums are integers, so the other groups' work is good.

## The options

| Option | What is lost | Why not |
|---|---|---|
| Views within a generation, and lots that owners hold aside until rank 0 counts them | The group's unfinished lot | It needs a second membership protocol. A lost owner takes all groups' delivered sums with it, so senders must keep them anyway, and its partner needs the total before any update. Rank 0 remains a single point. |
| Stop everyone at once, and keep the finished microbatches | That, all microbatches in flight, and the time of the restart | ocean has all eight of its microbatches in flight at once, so nothing would be finished. Those in flight have also added to the sums already. |
| Let the other groups run to their end, and only then share out the rest | The group's whole share, during which its replacement idles | With two to four groups that is 25 to 50% of a step. |
| **Let them go on until the next generation is ready, and carry their sums into it** | The group's work so far, and forward passes that waited for it | It was built. |

Only the last was built. The others were weighed on paper.

It needs no new safety argument. The next generation is an ordinary one, with its own fence, its own owners and its own compare-and-swap, and it merely
finds some of its microbatches computed. Any host may be lost, rank 0 too, any number of times in one step. Its groups need not be the old ones: a host gives its
sums to whichever hosts of its new group hold those chunks.

## What made it simple

**A microbatch that waits for another group has added nothing.** All that crosses between groups within a pass is routing, and a microbatch is routed in
every layer before it reaches the head. So a group can give such microbatches up and keep clean sums, without a second set of sums. There is a narrow race,
in which one token holder has its last plan and another has not. The hosts' lists then disagree, and the lot is void.

**Parts stay where they were computed.** Delivered to the owners, they would all be void after the next loss of any owner. Kept at their hosts, a loss voids only
the lots that this host had a part in. The price is 1.2 to 2 bytes for each parameter that a host holds, from the end of a pass until its commit. Those are the same
bytes that it sends, so they are packed once. Older parts may take a 32nd of its memory. Long steps also [deliver their sums](deliveries.md).

**Keeping them until the commit covers the save too.** A host that dies with an update that is not yet durable forces the step to be taken again. That was
going to need the partner to hold the total before any update. Now the other groups' lots of that step are simply still there.

**The mesh still fails once and for good.** A member names a circle, whose links outlast a failure that began outside it. A mesh that tolerates the loss of any one
peer would let intact groups go on routing for each other, but every wait between groups would then need its own way to learn that it is hopeless.

## Guards

- A lot names its step, its attempt, its capacity and the hash of the controllers. Each sum names the checksum of the working copy that it was computed with.
- The token accounting is the same as ever, and covers the carried counts. It cannot see sums that are added twice or left out, so the simulator plants both,
  and the digests catch them.
- A lot is not used if any host has seen two results differ, if its host has never had a sample checked, or if the leader ended the generation for any cause
  but who is there. Samples that cannot leave a group that is cut off go unchecked, which is why lots are off where every unit must be checked.
- Carried work counts toward a host's load, so the rest goes first to the groups that have room under the 1.3x promise.

A host now reports a lost peer before its trainer ends, so reports had to be limited to one. The first version marked a report as made before it had waited for
the generation's start. A successor's report could be cancelled there, nobody made another, and the job hung. One of 2,336 fresh seeds found that.

## Keeping the load promise

Ten of 2,336 fresh simulator seeds had a host above 1.3 times the mean, and up to 2.1. There were two causes.

- Spill levelled the rest of a step as if no host had done anything yet. With few microbatches left, that allowed almost any imbalance. It now starts from the rows that each host has computed.
- If the job has grown, or each new group mixes hosts with and without parts, no schedule of the rest is level. Lots are then left out, beginning with the busiest host's.
  A budget over 100 steps would waste less, but a host may leave after any step, so each step must hold by itself. Hosts that join could instead wait for the next step, but would idle.

A host that has left gets no entry in the step's `host_load`, since scripts count a step's hosts by those. Its rows count for the hosts below the mean.

## Where the seconds of a loss go

`bench/pool/churn.py --spot --stable 2` ran 16 hosts in eight groups on eight cores, with a development build, for 9 to 12 step times. Its logs showed two faults.

- **The rest of a step went to one or two groups.** Limits were in whole microbatches, so a group that was a few rows above its share counted as full. Seven microbatches of 48 once took 6.9 s of a
  10 s step. Limits are now loads.
- **A nearly empty part pushed out the unsaved step's.** The newest part was always kept, so a loss early in a step could cost the one before it too. Now the part with fewer microbatches goes.

Both were changed at once. These are shares of a clean run's goodput, and every digest that was compared was equal.

| Steps of | Scenario | Before: seeds 1 and 2 | After: seeds 1 and 3 |
|---|---|---|---|
| 10 s | `kill:0.75` | 56%, not run | 73%, 91% |
| 4 to 6 s | `kill:0.75` | 44%, 47% | 60%, not run |
| 4 to 6 s | `kill:3` | 74%, 71% | **73%**, not run |

In the last run the machine had slowed down since the clean one, and at equal speed it kept 89%. With 10 s steps and seed 2, `kill:3` kept 87%, and `kill:0.75` was cut off. No step's busiest host had more than 1.27 times the mean.

From the logs, a loss in a 10 s step now costs about 0.6 s for the restart, 1.3 s to send and arrange all weights again, 0.6 s of forward passes that are given up, and 0.6 s for the lost group's work.
Keeping the replicas across generations would gain the most.

## What is missing

- While a step applies the capacity, every microbatch waits for all earlier ones, so only those that have been routed go on.
- A pipeline drains before the next generation fills it again.
