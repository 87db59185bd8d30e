# Priorities on the wire

**Problem.** On the rig (`bench/rig.py`, which commit `4a595146` still has) with `--like ocean-16`, `14289529` waited for 28% of a step. A trace put most of that in the forward pass, where the link is full. A routing round's messages
took 2 ms at the median but 49 ms at the 90th percentile, and each round waits twice for the slowest of them. They stood behind tokens in three queues: the link's outbox, the socket's buffer and the network.

But for `14289529`, the figures here are from builds of the dev profile. They ran on a machine whose other cores had a load of 30 to 190. The same arithmetic took from 2.7 to 4.1 s, so shares are more telling than seconds.

## The floor

A host of the rig sends 155 MB in a step, which takes its link 5.5 s. At `14289529` its core was busy for 5.2 s, of which the tunnel had 1.25 s, and its neighbour took 1.5 s more. The step took 8.7 s.
By our count the forward pass and the weights have 2.5 s of the link's time, and under half as much arithmetic to hide it behind.

## What was built

Messages leave by priority, in pieces of up to 384 KiB, and all that waits for one peer shares a write. The receiver reads each piece straight into its message's buffer. A *window* bounds the bulk bytes of the whole host.

| How to know what the network holds | Verdict |
|---|---|
| `TCP_NOTSENT_LOWAT` alone | Kept, but it bounds only one socket. Each connection still keeps its own packets in the network's queue. |
| Ask the kernel for unacknowledged bytes | Not built. It needs polling, delayed acknowledgements would fill the window, and the simulator could not run it. |
| Acknowledge every message | Not built. It would double the messages of ocean-128, which are small and cost 0.37 ms each. |
| A connection of their own for control messages | Not built. It shares the network's queue, and doubles the sockets. |
| **Mark three batches in each window** | Built. All links share one queue, so a mark that returns vouches for all earlier bytes. |

## Each change

The first line is the same program with one queue in order of arrival and no window. Each figure is a run of three steps, and the first two lines took turns.

| | `--like ocean-16`: step; waiting; packets | `--like ocean-128` |
|---|---|---|
| No priorities | 12.2, 11.4 and 11.5 s; 25.5, 21.5 and 22.5%; 5,060 | 16.2 s; 34.5%; 5,545 |
| **Control first, then the oldest microbatch** | 11.0, 12.4 and 11.0 s; 16.6, 17.9 and 18.6%; 6,270 | 16.2 s; 32.7%; 5,953 |
| The earliest layer first, as tasks are ordered | 12.1 s; 18.1% | |
| Tasks oldest first too, and dense stages preempt the head | 12.1 s; 17.4% | |
| CUBIC in place of BBR | | 16.6 s; 33.6% |

**Waiting fell by 4 to 9 points in every round, but the step by only 2% on average, which is within the noise.** In the first round, a routing message's 90th percentile fell from 43 to 29 ms. Most of the rest is presumably the receiver's neighbour. These runs had four marks in a window, which cost a fifth more packets, so there are now three, which cost a tenth.
With tasks oldest first, the trace showed the last microbatch going backward alone for 1.5 s, as [it had on real machines](hiding-the-exchange.md).

**The transport does nothing for `--like ocean-128`.** Its link is never full. A microbatch waits about ten times in each layer for the slowest of eight hosts, and only one other is there to fill the gaps.
Two microbatches seldom have a message for one peer at once, so we built no linger. To share messages they must advance together, which is the step's business.

A save rests for 20 ms after each 256 KiB while tokens wait for the window. It does not wait for them outright, since a step would then stay unsaved for longer. Lost copies and a generation's first save never rest.
We did not time this on the rig, whose saves fall into the head.

## Against `14289529`

The aim was 17% of waiting and 1.15 times the speed, and **it was missed**. These two rounds have the final window, and also routing leaders for each microbatch. Only the new build encrypts, and it has debug assertions.

| `--like ocean-16` | Step | Waiting | Arithmetic | Exchange |
|---|---|---|---|---|
| `14289529` | 9.1 and 9.9 s | 28.3 and 29.6% | 2.6 and 2.8 s | 0.65 and 0.73 s |
| With priorities | 9.8 and 9.8 s | 27.2 and 25.1% | 2.8 and 3.0 s | 0.93 and 0.97 s |

The shares above were lower, at least in part, because the arithmetic took 4 s there. The forward pass takes about 3.3 s however fast the cores are, and they are idle for over half of it. The update and the first weights take 0.7 s of that.
What could fill it is in the step: fewer waits in each layer, or an update that overlaps it.

## The cost of a byte

These are microseconds for both ends together, on one thread over loopback, as the best of 30 rounds and of two runs.

| | 200 bytes | Each of four in one write | 136 kB | 1 MB |
|---|---|---|---|---|
| TCP | 10.8 | 3.3 | 34 | 202 |
| TCP with TLS, as rustls buffers it | 14.8 | 4.6 | 95 | 626 |
| **TCP with TLS, in writes of a whole batch and reads of 64 KiB** | 12.0 | 3.6 | 81 | 537 |
| A Unix socket | 7.2 | 2.5 | 28 | 191 |
| A Unix socket with TLS | 9.1 | 3.1 | 73 | 543 |

With the larger writes, two encrypted hosts of tide sent 1,100 packets in a step, against 1,650 before.

| Not built | What it would gain, by these figures |
|---|---|
| Unix sockets within a machine | 4 µs a message and at most 0.05 ns a byte. Such traffic already takes the loopback device and not the tunnel, and it is exempt from the window. |
| No encryption between the hosts of one machine | 0.33 ns a byte, or about 3% of a tide step. But equal addresses do not rule out a proxy that leads elsewhere. |
| Records of our own, sealed in place | Less than that, which is under 1% of the rig's step, for cryptography that rustls no longer checks. |
| Rows of 6 bits | A quarter of the tokens' bytes. They need a study of loss first. |

Passing messages, polling the step and saving take a sixth of the process's time. Their profile is flat: switching threads is the largest item, and copies, checksums and AES together are about a sixth of it.

## Wrong guesses

- We expected the oldest microbatch to reach the head early, and to hide the others' forward passes behind it. It arrived only 0.5 s sooner, since its own waits for slow hosts bound it and not the link.
- The window first took a link's quickest mark for its round trip. But the first marks already stand in the queue, so the window grew. Each new link is now timed with an empty batch.
- With a fixed number of marks in each window, a link with a round trip of 100 ms stayed a sixth empty. Marks now follow the queue that is aimed for, the first burst after a pause cannot shrink the window, and it shrinks more slowly than it grows.

None of this has run on real machines.
