# Each case's floor, and what lies above it

> These figures are of `fbd7cd43`, whose speed work was taken out before any release and has returned only in part. They were not measured again.

A step's *floor* is the time that it would take if no core ever waited. The aim was a step within 1.2 times that. **No case below reaches it.**

## The floors

These are seconds of the mean core. The rig's rows have `int16` arithmetic and a build of the dev profile, and are means of four to six steps. Its neighbours take a sixth of each core, so its floors include that share.

| Case | Arithmetic | Other tasks, messages and saving | Kernel and tunnel | Neighbours | Waiting | Step | Floor | Step over floor |
|---|---|---|---|---|---|---|---|---|
| The rig like ocean-16 | 2.9 | 1.3 | 1.6 | 1.5 | 1.7 | 9.0 | 6.9 | 1.29 |
| The rig like ocean-128 | 2.6 | 0.9 | 2.5 | 1.5 | 2.3 | 9.8 | 7.1 | 1.38 |
| [ocean-16](where-ocean-waits.md) on machines, with `int16` | 12.6 | 2.4 | 4.0 | | 4.1 to 6.8 | 23.0 to 25.8 | 19.0 | 1.22 to 1.36 |
| [ocean-128](../../../bench/records/machines/ocean-128.jsonl) on machines, before lanes | 62 | 11 | 44 | | 53 | 170 | 118 | 1.45 |
| [abyss](large-experts-on-the-wire.md#the-whole-model) on 64 machines, in its first step | 213 | 36 | 52 | | 287 | 588 | 301 | 1.95 |

[Later runs on machines](the-target-on-machines.md) have an entry of their own.

**Like ocean-16, the link is a second floor, of 5.4 s, and it takes turns with the cores.** The first head begins after about 2.8 s, during which the link is busy and the cores are half idle. During the heads the link is
mostly idle, and the backward passes then need both. A step has only eight microbatches, and each takes a third of it to reach the head, so no order that we tried mixes these phases.

**Like ocean-128, the link is needed for only 1.9 s.** Every exchange needs all eight hosts, and at most moments a neighbour has one of them. [Overlapping microbatches](overlapping-microbatches.md) fill some of those waits,
but a step's first forward passes and last backward passes still run alone.

**abyss fills and drains a pipeline.** Its first microbatch reached the head after about 100 s.

## The cost of a byte

We had expected copies, fresh buffers and encryption to matter. They do not, so nothing was built for them.

| Part of the hosts' processor time, in a profile of the rig like ocean-16 | Percent |
|---|---|
| The compute thread | 70 |
| The thread that moves bytes, with its time in the kernel | 14 |
| Polling the step, brief routing tasks and replaying a partner's log | 10 |
| Writing files, and the host's own process | 6 |
| Within all of those: every `memmove`, the engine's included | 2.6 |
| Checksums; AES; the kernel's copies for sockets and reads | 1.2; 1.1; 0.8 |
| Switching threads | 4.5 |

Without any copy, checksum or cipher, a host would save 0.26 s, or 3% of that step. The tunnel takes 1.2 s, and is not ours.

The counters of abyss's machines agree. Everything outside the compute threads had 11 s of user time for each core, which is 2% of the step. Their system time was 4.3 times their time in the network's interrupts, and ocean's,
which keeps its freed memory, 4.0 times. So fresh buffers cost little. What exceeds that ratio is about 17 s a core, mostly while memory is touched for the first time.

## What else was tried

All of these ran on the rig. Single steps vary by up to a second there, so a few steps show only a gain of about 5% or more.

| Option | Like | Steps of each | With it; without, s | Verdict |
|---|---|---|---|---|
| Compute threads in the kernel's idle class, so that any other preempts them | ocean-16; ocean-128 | 2 | 9.0; 8.7 and 12.3; 11.7 | No gain |
| Slices of 0.1 ms for the threads that pass messages | ocean-16; ocean-128 | 2 | 9.1; 8.7 and 12.1; 11.7 | No gain |
| A window of 256 KiB on the wire | ocean-16 | 2 | 9.0; 8.7 | No gain, and a fifth more packets |
| A routing leader passes the bias on before it learns its room | ocean-16 | 6 | 9.7; 9.0 | No gain |
| Tasks go by when they would be due, so that backward stages come between the heads | ocean-16 | 6 | 9.5; 9.0 | No gain |
| Two lanes | ocean-16 | 6 | 9.6; 9.7 | No gain |
| A network on which a byte costs a fifth less, of the link and of the tunnel | ocean-16 | 6 | 8.9; 9.4 | See below. The second figure leaves out one step of 13.3 s. |

**Shorter rows and affinity** were not built. The last line bounds each at about 6%. Rows of 6 bits would save a fifth of the bytes, and change the result. Affinity saved 27% of top-2's rows on 16 hosts of a small model, and 12% on 64,
but only with hindsight, whereas a step must place its sequences before it routes them.

**Stolen heads** were not built. In twelve traced steps like ocean-16, the busiest host spent 0.6 s longer in heads than the mean one. Thieves that knew the future and moved heads for nothing would thus gain at most 7%.
With the hidden states' traffic, [the model](where-ocean-waits.md) gives 1% at best, and the sampled head has since made heads shorter.

**[Postponed gradients](postponed-gradients.md)** were built earlier, and gained nothing. **Hosts of one machine** already use the loopback device, and [Unix sockets without encryption](priorities.md#the-cost-of-a-byte) would save under 0.4 ns a byte.
For reef on hosts of one thread that is 0.1 s a step.

## Dealing microbatches in order of time

While the capacity is exact, each microbatch's routing waits for all earlier ones. A slow group gets fewer microbatches, but as densely as any other until it has its count, and so holds all groups to its pace.
A small event model gave these steps, over that of equal hosts. Each host was a group with eight microbatches on average. Eight hosts shared a machine, and the machines' speeds deviated by 17%.

| Deal | 128 hosts | 1,000 hosts | 128, exact capacity | 1,000, exact capacity |
|---|---|---|---|---|
| **Round the groups** | 1.15 | 1.17 | 1.40 | 1.71 |
| The same, with each group's missing turns spread evenly | 1.15 | 1.19 | 1.94 | 2.65 |
| In the order in which the groups will reach them | 1.13 | 1.16 | 1.23 | 1.30 |

The commit "Deal microbatches in order of time where their routing waits for each other" builds the last, and the next one removes it. On the rig, tide in eight groups and one partition took 1.72 s with it and 1.71 s without,
in 25 steps of each. The rig's hosts change their speed within a step, so this does not refute the model. But most jobs leave the capacity out from their fourth step on.
Try it again if a job that keeps filling its experts runs in hundreds of groups.
