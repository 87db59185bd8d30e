# Dealing microbatches among the replicas of whole layers

## The problem

With whole layers, a microbatch passes each layer on one host, and a layer has four or five of them. Something must say which.
Every other placement follows a schedule that all hosts derive from the last step's speeds. That does not suit a line of narrow stages.

- A first step has no measured speeds, and abyss's lasts many minutes.
- On 128 machines [the slowest host changed every few minutes](where-the-time-goes.md), which is within a step.
- Pairs of machines differ tenfold in what they carry, and a microbatch crosses 54 of them.
- Three finds had a pipeline's host at up to 1.5 times the mean load, since the load was predicted and never counted.

Gradient sums are integers, so the choice cannot change a bit.

## The options

Only the chosen ones were built, unless a figure is given.

| Who chooses | Verdict |
|---|---|
| A schedule, by planned shares | It was measured, as *fixed* below. |
| One dealer for each layer | It would know everything exactly. But its messages grow with the pool, and a step that is to outlive a host could not lose that one. |
| The sender, from what the replicas last announced | It needs no round trip. But each change is announced to every sender, and two senders can count on the same room. |
| **The sender, from up to six bids** | Two round trips pass while its experts compute. An offer names the bid that it relies on, and lapses if the replica has taken another microbatch since. |

| What prevents a deadlock | Verdict |
|---|---|
| A microbatch waits for room | With steering or a capacity, younger microbatches can fill a layer while they wait for an older one that has no room. |
| A place is reserved for the oldest | No host knows which that is. |
| **Each layer has room for the whole window** | Nothing ever waits for room. Late layers seldom use theirs, and lend it to kept gate and up values. |

| Who begins a microbatch | Verdict |
|---|---|
| The first layer's hosts, by a fixed share | A slow one would throttle the line. |
| A counter on one host | Its messages grow with the pool. |
| **The host on which the microbatch one window earlier has ended** | It needs no agreement. It also says when a layer is complete: once the last window has gone through it, all earlier microbatches have ended. |

**Routing needed only a forwarding address.** The leader of a partition's last microbatch no longer knows who has the next. So each partition has a steward among a layer's replicas,
which the new holder tells. The capacity leader is told too. The messages of routing are otherwise the same, and a visit runs the unchanged code with one token holder and one expert host.

**The load limit is paced.** A host may use 15% of its limit at once, and gets the rest in step with the microbatches' numbers. It counts the rows that it has really computed, after drops.
A host at its limit is chosen only if all bidders are, [even those without room](../../bugs/balance/rp3-g55-a-full-replica-and-whole-visits.md), and then by the least excess. What is left at the end of a step lowers its next limit, so hosts take turns where one step cannot be level.

**Each host lists the microbatches in its sums,** for each bucket, and seals the list before the sums leave. The step's check wants each exactly once in each layer. Token accounting cannot see
that mistake: with sums that leave one microbatch early, every row is still accounted for. The simulator plants that bug, and the step is refused.

## Measurements

### In virtual time

Five cores cannot hold a line with replicas. So the real step ran a tiny model on a paused clock, and each task and hidden state waited for what it would take in abyss
([the patch](dealing-in-virtual-time.patch), whose `BACK=0 OWN=2` is what ships). **Dealing, routing and the cuts are the shipped code, and all costs are modelled.** Weights, their gradients, checks and the network's processor time are left out.

There were 32 hosts and 8 layers, which gives abyss's replicas for each layer, with 256 microbatches and 96 in flight. A visit took 1.95 s, and speeds deviated by 15%.
A link carried 140 MB/s and the median pair 40, with a spread of 0.55 in the logarithm. The mean host was busy for 124 s. These are means of three seeds, which differ by several seconds.

| Seconds | First step | Second step, after the cuts have moved |
|---|---|---|
| Fixed shares | 189 | 175 |
| **Dealt** | 182 | 169 |
| Fixed shares, while a changing host in 20 runs at 0.45 of its speed for two minutes | 264 | 233 |
| **Dealt,** on those | 215 | 179 |
| Dealt, without steering or a capacity | 178 | 168 |
| Dealt, with a capacity factor of 1, so that experts overflow and tokens are rerouted | 188 | 179 |

- On this short line, dealing gains **1.03 to 1.04 times on steady machines,** where the event model expected 1.04. It gains **1.23 to 1.30 times with stragglers.** The busiest host had 1.25 times the mean load.
- **The order of steering and of the capacity costs 1 to 2%.** A partition's microbatches lie far apart, and one that is sure to fit overtakes. Where experts overflow, the last microbatches go one by one, and it costs **6 to 7%.**
  Steps with room to spare now leave the capacity out, as those of several groups do.

**At full depth, dealing lost on steady machines.** These are first steps of one seed, with 28 layers on 64 hosts, which is about two replicas a layer, and 147 in flight. The mean host was busy for 412 to 445 s.

| Seconds | Fixed shares | Dealt |
|---|---|---|
| Steady machines | 691 | 730 |
| With the same stragglers | 928 | 808 |

The event model has the same sign there, with 43.5 tokens/s against 46.7. The cause was not found. Some hosts went to their load limit, so we suspect that a bid cannot see which layer is short of hosts.
It has [since turned into a gain](causal-pieces.md#dealing-looked-at-again), and bids that lean toward the planned shares did not help.

These have two seeds each, and the second step's seconds are given before and after the change.

| Change | Seconds | Verdict |
|---|---|---|
| Hidden states in two bytes | 179, 158 | Built. They travel so whenever the engine has rounded them. |
| 3.5 in flight for each host, in place of 2.3 | 186, 172 | The planner now tries up to four. |
| Bids that ignore the links | 186, 195 | |
| Bids that ignore the links and the microbatches that will come back | 186, 201 | |
| Twice the weight for the links | 172, 177 | |
| Timing the way back too | 170, 172 | Not kept. We had expected a gain, since a pair's directions differ. |
| That, and a replica's own links onward | 172, 171 | Not kept. |
| Twice the room | 172, 173 | |
| No load limit | 186, 177 | The busiest host then had 1.47 times the mean. |
| Forward passes before all backward ones | 179, 181 | Not kept. |
| Experts that do not preempt | 179, 180 | Not kept. |

So on such links **a line waits for its hidden states' way, and not for the order of its tasks.** A lone microbatch needs about 36 s there and back, and the head's hosts idle for that long in every step.
Only causal pieces would shorten that.

### On machines

The first run, on 32 machines with seven layers, took 256 and 218 s a step, and the busiest host had 1.27 times the mean load. Its head had too few hosts. Dealing was not timed by itself there, nor on the rig.

## What went wrong

**A spot host had 1.31 times the mean load** in the third seed of the simulator. Seven hosts shared 16 visits, so some had to take three, and that host stayed too briefly to make up for it.
The planner knew, but `whole_layers = true` overruled it. The key now yields to the promise, as the other keys do.

## What is missing

- The window counts microbatches. Where those have one or two token chunks, it is half empty for most of a step.
- A host listens to all replicas of its own and the neighbouring layers. Its idle links are pinged, so those few bytes do grow with the pool.

[Replay](replay.md) has since let a pass outlive a host. With it, one steward begins the microbatches and passes on their routing, a sender no longer waits for every bid, and excess load outlives a generation.
