# Where ocean-16 waits, and what did not help

## A question for separate machines

Of the 9 s for which ocean-16's cores waited, how much is due to unequal speeds, to slow pairs, to the chain of routing rounds, and to the step's head and tail? The rig cannot say, since its steps
are a third as long and its rounds are not. The smallest cluster that holds the job has 16 machines of 8 cores.

Ten steps were traced there, with a build of the dev profile, `int16` arithmetic and every step saved. The hosts' speeds ran from 0.65 to 1.21. `bench/timeline.py` draws such a trace.

| Steps of `ab8e1761` | Seconds | Waiting | Over the cores' busy time |
|---|---|---|---|
| 1 and 2 | 30.7, 31.5 | 6.5, 9.0 | 1.27, 1.40 |
| 3, 4 and 9 | 23.0, 23.7, 25.8 | 4.1, 4.7, 6.8 | 1.22, 1.25, 1.36 |

**The floor is 19.0 s:** 10.0 for the dense stages, 2.6 for experts, 1.4 for the exchange, 1.0 for routing, the update and checks, and 4.0 for the kernel, the tunnel and the hypervisor.
The waiting of steps 3 and 4 divides about as follows, as read from their pictures.

| Seconds | Where | Why |
|---|---|---|
| 0.8 | Before the first routing round | All wait for the slowest host's update, and then for the first weights. |
| 1.5 | The forward pass | A partition's rounds form a chain of 88. A message of theirs takes 8 ms at the median and 30 ms at the 90th percentile, behind tokens in the network. In step 9 this pass took 2 s longer. |
| 1.5 | During and after the heads | Later microbatches stand behind the heads of earlier ones, above all on the slowest host. |
| 0.6 | The end | The last backward stages and gradients of the slowest hosts. |

No pair held up the exchanges on that day: nine in ten messages of tokens took under 0.1 s.

From submission to the first saved step took 49 s, of which the step had 31. The first save writes every chunk on two hosts, and step 2's forward pass took 14 s beside it in place of 6.5.
The last save was not traced. It costs [about 10 s](../saving/gradient-log.md) for the same reason. Neither was changed.

On the rig like ocean-16, a core is busy for about 5.8 s and its neighbour takes 1.6 s, in a step of 9.4 s. The first head begins only after 3 s, and half of that is routing rounds.
Like ocean-128, the two microbatches in flight wait together, mostly for whichever host's neighbour is greedy at that moment.

## Options

A small event model of the step gave 9.4 s and 13.6 s for the rig's two settings without fitting, where the rig gave 9.4 s and about 13 s. It was then set to the machines' trace. It ranked the options, since a
step on the rig varies by more than most of them gain. The measured figures are from switches that changed from step to step. Negative is faster.

| Option | Model: rig 16; rig 128; machines | Measured | Verdict |
|---|---|---|---|
| [The update overlaps the forward pass](overlapping-the-update.md) | −1%; 0; −2% | −5% on the rig | **Kept** |
| [Lanes](lanes.md), two | −1%; −7%; +1% | −18% with four and small messages, and no gain with larger ones | **Kept** for small messages |
| Brief routing tasks run on the thread that polls the step | −6%; −7% | 9.66 → 9.32 s and 13.1 → 12.7 s on the rig; 6.95 → 7.05 s with small messages; 0.91 → 0.89 s for tide-8 | **Kept** |
| A long first step soon replaces the guess that hosts are alike | | Not timed. A host of speed 0.65 was still taken for 0.85 in step 3, and would now be for 0.71. | **Kept** |
| Token shares also count a host's update and messages, up to 1.4 or 1.5 shares | −1%; −2%; +2% | 9.32 → 9.34 s and 12.7 → 12.9 s | Built and removed. The fastest host then ended last. |
| Forward stages preempt the head | −1%; −2%; 0 | 24.1 s on machines, with two lanes and the heads last | Not kept |
| All layers preempt the head, which only fills gaps | +1%; −1%; +2% | 24.7 and 23.9 s on machines | Not kept. It closes the gaps after the heads, but the last microbatches then end alone. |
| The same with the oldest microbatch first | | 24.8 s on machines | Not kept |
| No spill | −3%; −3%; 0 | 8.77 → 9.35 s | The gain is below the noise. |
| Idle hosts take heads | +2%; −1%; −1% | | Not built. A head's hidden states and their gradient are a quarter of its chunk's traffic on the rig. |
| [Postponed gradients](postponed-gradients.md) | +1%; −2%; +1% | | Not built again |
| Half the window | −2%; +4%; −1% | | Not built |
| Four microbatches in flight in place of two | −15% for the rig like ocean-128 | | The planner takes them wherever they fit. The rig forbids it. |
| Routing messages pass the network's queue | −5%; −1%; −2% | | It needs priorities in the network itself. |
| Rows of 6 bits | −5% on machines, and −8% with the cheaper arithmetic | | They change the bits, and need a study of loss. |

A routing round's task took 0.15 ms on the rig, but waited 3.3 ms on average for a compute thread and 1.5 ms for the way back. It now runs where its message arrives, if it takes under about 2 ms divided by the host's
threads, and so does the sorting of rows into messages. Part of that gain is the rig's own, because its neighbour starves a busy thread more than one that has just woken, and a hypervisor stops both.
The rounds of ocean-16 are too long for it.

## Against `14289529`

Release builds took turns on the rig, with equal digests. The new one is `f0a5fabe`, which also has other work on the kernels and the cross-check. **Every aim was missed.**

| Seconds a step, and waiting | `14289529` | `f0a5fabe` | Worst round | Aim |
|---|---|---|---|---|
| Like ocean-16, in two rounds | 9.29 and 8.52; 32 and 35% | 8.55 and 7.97; 27 and 30% | 1.07x | 1.15x; 17% |
| Like ocean-128, in one round | 11.43; 36% | 10.19; 34% | 1.12x, but its arithmetic also ran a sixth faster | 1.3x; 17% |
| tide-8 on one machine, the mean of seven short rounds | 0.62 | 0.70 | 0.74x | No slower |
| reef on two hosts of one machine, steps 2 and 3 of one round | 6.23, 5.83 | 7.91, 6.02 | 0.87x | No slower |

tide's loss is older than these changes. In four rounds of all three, `14289529` took 0.66 s, `ab8e1761` 0.75 s and `f0a5fabe` 0.73 s. Their arithmetic took 0.43, 0.47 and 0.49 s.
The cause has not been found.

## Wrong guesses

- We expected slow pairs to explain the waiting, because one pair's bytes had taken as long. On these machines they did not.
- We expected stolen heads to pay most. But the host that is late changes within a second, and it is late for the experts and the tunnel too, which nobody can take from it.
- For the third time, another order of tasks only moved the gaps.
