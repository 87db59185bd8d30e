# Hiding the exchange behind arithmetic

**Problem.** ocean's experts fit on no one machine, so each of 16 hosts sends 2.1 GB of tokens in a step. With nothing saved, `e16754d` took 31 s for a
step in which the cores were busy for 18 s. A bare all-to-all of the same bytes takes 8.5 s on those machines, and keeps two of their eight cores busy.
[The performance page](performance-of-the-streaming-step.md#ocean) has the final timings. All figures here are from 16 shared VMs of 8 cores, whose speed drifts by a tenth
within minutes, so most variants were switched from step to step inside one run.

## What the trace showed

We expected a schedule that takes turns at the link and the cores. In fact neither was ever full. With two microbatches in flight, two to four of eight threads were
busy, and the link carried half of what it could.

A microbatch passes four exchanges and several routing rounds in each layer, and each of them waits for the slowest of 16 hosts or of 240 messages. The median message
took 15 ms and the slowest about 90. A dense stage took up to 1.6 times as long on the slowest host as on the fastest. So one microbatch needs about 8 s from end to end, however
idle the machines are, and **the step was bound by that latency**: eight microbatches, two at a time, take four times 8 s.

A small model of one host with those waits gave 33.5, 20.8 and 17.7 s for two, four and eight microbatches in flight. In it, five orders of tasks mostly differed by under
a second. That told us to spend our time on memory and not on the schedule.

## Options

Seconds a step, with nothing saved. A figure is one step or the mean of two or three.

| Option | Step | Verdict |
|---|---|---|
| `e16754d`, with 2 in flight | 31 | |
| The same with 4 in flight, and with 8 | 24.8; 20.8 | The largest gain. It costs 0.6 GB a microbatch. |
| **Experts stay arranged for the kernels** | experts 3.6 → 2.3 | Kept wherever it fits. Each expert had been unpacked, arranged and checksummed 16 times a step. It costs 0.8 GB. |
| Short tasks on threads of their own, 4 in flight | 22.7 and 23.2 → 19.7 to 20.4 | Not kept. A host would use up to twice the cores that it was given. |
| **Short tasks at preemption points**, 8 in flight | 18.4, against 19.4 with those threads | Kept (`0446d3c`). With 8 in flight the gain is within the drift, but it matters when memory allows fewer. |
| The oldest microbatch first, 6 in flight | 24.5, against 21.8 | Not kept. The last microbatch then runs alone. |
| Only 3, 4, 5 or 6 of 8 go forward at once, and preempt the others' heads | 18.4; 17.7; 17.3; 18.3, against 17.9 for all together | Not kept. It pairs forward with backward passes, but saved no time, and on most hosts under 0.6 GB. The code is in `a096fd9`. |
| Weight gradients put off until a thread is idle | | Not built. The idle time is in the forward pass, before any exists. |
| Smaller microbatches | | Not built. The latency comes from one token chunk's stages, which stay as long, and each expert would get under 256 rows. |
| Sending each expert's rows as they are ready | | Not built. A host's experts take about 12 ms of a layer's 400. |

The head of one token chunk takes 0.9 s, and a routing round under a millisecond. While all threads were in heads, every other microbatch stood still on all 16 hosts.
The native engine now calls `preemption_point` between tiles, and the thread runs any waiting routing or expert task there.

## Memory

Activations are what limits the microbatches in flight. A layer kept its input and its hidden states after attention in `f32`. Both are now bfloat16, as the heads already were, which takes a fifth off (`d934b77`).

| With every step saved | Step | Peak of most hosts |
|---|---|---|
| 4 in flight | 21.1 s | 9.8 to 10.5 GB |
| **8 in flight** | 19.3 s | 10.7 to 11.9 GB |

The aim was 11 GB. We chose the faster plan, because these machines have 32 GB, and the planner falls back to the smaller one on a host that has less.
`parallelism.microbatches_in_flight = 4` asks for it. Recomputing the heads' results, or some whole layers, would by arithmetic cost about as much time for each gigabyte.

## A fast host is not a fast link

Tokens follow each host's speed. One fast machine got 1.75 times an even share, and with it 14.3 GB of memory and 1.4 times the traffic. Every exchange waits for the fullest link, and the
forward pass slowed from about 170 to 130 messages in half a second. Where the links are busy, a host now gets at most 1.15 times its share. We did not time that change alone.

## The cross-check was on the critical path

A sampled token chunk was sent to the next host after its backward pass, as one message of 64 MB, and computed again on one thread for 2.3 s. With all microbatches in flight, every sample
comes from the end of the step. The recording now leaves stage by stage, and the second host keeps pace with the first (`5e3132f`). The same units are checked, and no later.

## When to send the saved copies

Only the forward pass fills the link. In a trace with the gradient log sent during it, the tokens came at two thirds of their usual rate, and at times stopped for half a second. A large job now starts saving when its
first microbatch turns back, while the others are in the head. A fault then finds the previous step unsaved more often, so a generation's first save is not put off.
We did not time the two against each other in turn, and did not build priorities between sockets, since the queue is in the network and not in the host.

## One pair of machines is slow

On a second shape, with top-8 and sequences of 4,096, the planner made eight groups of two hosts, which send the fewest bytes. A step took 53 to 66 s. One pair of these machines carries only 45 to 180 MB/s,
hardly more with four connections or with CUBIC, against 285 MB/s to fifteen peers. One group of 16 took 30.1 s, and two of 8 took 30.5 s.
The planner now assumes that a pair gets 15% of a link, and that half of the tokens' time is hidden (`1d0aa6f`). Its choices for tide-128, reef and 1,000 hosts did not change.
For tide's model on 16 hosts of 8 threads it now takes groups of 8, at 0.75 s a step, in place of groups of 4, at 0.78 s.

The same formula gives `--dry-run` its step time.

## Starting

Drawing 206 million initial weights twice, with the library's `ln` and `cos`, took 3.3 s of a job's start. With a series in `f32` that the compiler vectorises it takes 1.5 s, and gives the same draws to 1e-4.

## Huge pages, and the priority of replays

The final rounds gave 1.74 to 2.78 times the old goodput, and saving cost 15% in the worst. A look at one machine showed two things. A job's process had taken 4.5 million page faults in about a minute, and had no huge pages.
And a partner's replays ran at a higher priority than the compute threads, for which 15 other hosts wait.

| Option | Measured | Verdict |
|---|---|---|
| Keep freed memory for 60 s, not 3 | 20.9 s a step and 13.1 GB, where the next plain run took 21.0 s and 12.2 GB | No gain. |
| Keep it for 0.2 s | 21.7 s and 12.0 GB | It saves too little. |
| **Huge pages beyond the first gibibyte, on hosts that offer 8 GiB** | 2.6% ± 1.1 faster, in 15 pairs of a small ocean side by side on one machine | Kept (`3d2bfbc`). ocean's peak grew by 0.2 GB in one run and 1.1 GB in another. Small jobs stay as [they were](../arithmetic/speed.md). |
| **Replays below training's priority** | Not measured alone | Kept in the same commit, on the argument above. |

The first run with both took 17.6 s a step, against 20.8 s before, and we took that for a gain of 15%. The next plain run took 17.3 s. On these machines only runs at the same moment can show a few percent.

## What is left

Of an 18.4 s step, tasks took 12.5 s, the network's tunnel and the kernel 2.2 s, and waiting 3.7 s. Of the waiting, about 2.3 s are in the forward pass, where the link is full, and the rest
lies before the first layer's weights have arrived and after its gradients have left.

The integer kernel is 60% of all processor time, and the head runs at 243 GFLOP/s a thread. We found nothing to tune there. Products of 8-bit integers would by our count of instructions take up to a fifth off the
step, or a tenth if the head's gradient stayed at 16 bits. They need a study of accuracy, and were not built. An earlier start of each expert [gained nothing](idle-time.md#at-1000-hosts).

## Wrong guesses

- We thought that the order of tasks was the problem, and tried five. The number in flight was.
- Our first model of the step had mean latencies, and predicted 19 s for the build that took 31. Only the slowest host and the slowest message count.
- We expected staggered microbatches to hide the forward pass behind the heads. They do, but the last ones then finish with too few others beside them.
- A short job took 42 s beyond its steps, and we blamed the initial weights. Nearly all of it was the last step's save, which went whole to one partner.
- We took a link for one number. A single peer gets a third of it, and sometimes a sixth.
