# One microbatch climbs while another comes down

> **Gone.** The code that this entry measures is in `fbd7cd43`. It was [not restored for 0.2.0](#why-it-was-not-restored).

## The problem

On machines of one core and 4 GB, ocean has memory for only two or three microbatches in flight. A trace of the rig (`bench/rig.py`, which commit `4a595146` still has) like ocean-128 showed four rounds in each step, in which two microbatches went forward
together and came back together. During the forward passes all eight hosts were mostly idle, since each layer waits about ten times for whichever host is slow at that moment.

[A model](where-ocean-waits.md) had promised 15% from four in flight, which do not fit. But a microbatch fills its place only at the head. Over its life it holds half of its activations on average.

## Options

| Option | Finding |
|---|---|
| Recompute activations, and have more in flight | It adds the forward pass's arithmetic again. |
| One pool of layers for all microbatches | Not built. With lanes, what one microbatch frees is not on the hosts that the next one needs. |
| **A microbatch takes over the place of the one that is N turns earlier, layer by layer** | Built. It enters a layer once the earlier one has freed as many bytes, so up to 2N are under way. |

The earlier microbatch still needs its gradient and the rows that are under way, which for ocean take three quarters of a layer's activations. A host that has spare memory puts them there.
Any other stays one layer further behind, and so needs no more than the plan counted. Each host decides that alone, and no message changed. ocean on small machines thus overlaps six of its eight layers, and pond on the rig three of its four.

Pipelines do not overlap. Only their first stage could, and [more in flight gain little there](the-target-on-machines.md).

## Measurements

Each row is one run of pond like ocean-128, with a build of the dev profile in which the setting changed from step to step. The figures are mean seconds a step.

| Steps of each | No overlap | Two of four layers | Three of four |
|---|---|---|---|
| 2 | 11.73 | | 10.69 |
| 4 | 11.30 | 10.57 | 9.85 |
| 3, on a busier machine | | 12.66 | 11.19 |

**The overlap takes 9 to 13% off the step, or 6% without spare memory.** With eight layers, four hosts and four in flight, a host's peak memory was 1,169 MiB on average, against 1,154 MiB before. The digests were equal.

With three layers overlapping, we then tried what else might fill the waits.

| Steps of each | One lane | Forward stages preempt the others | Two lanes | Both | Two lanes, forward stages first | A window of 8 MiB on the wire |
|---|---|---|---|---|---|---|
| 4 | 9.85 | 9.84 | | | | |
| 3 | 11.19 | 10.61 | 10.39 | | | 11.20 |
| 3 | | 10.18 | 9.95 | 9.25 | | |
| 4 or 5 | 10.70 | | 9.76 | 9.67 | 9.61 | |

**Two [lanes](lanes.md) now take another 7 to 9% off,** although they had gained nothing at this size of message without the overlap. A lane now has a second microbatch to work on.
So a group with more microbatches than are in flight gets lanes up to messages of 384 KiB.

Preempting gained 0 to 7%, which these runs cannot tell from their noise. It also needs a second layer's scratch memory on just the hosts that lack it, so it was not kept.

Against the release build of `14289529`, one round of five steps gave 10.4 s for the dev build and 11.6 s for the old one, with 28% and 36% of waiting and equal digests. That is 1.12 times as fast, where the aim was 1.3 and 17%.

## Why it was not restored

[A patch](overlapping-microbatches.patch) has the change on the code of 0.2.0, with its wider lanes. A pipeline of whole layers would not replace it, since it serves only groups of one stage.
The planner's estimate of memory does not change, so a saved job is admitted on the hosts that it had.

Release builds took turns on eight hosts, beside three other rigs, with four timed steps each. A time limit left only one whole pair of each case. All digests were equal.

| Like | Before, s | After, s | Arithmetic before and after, s |
|---|---|---|---|
| ocean-128 | 17.5 | 16.5 | 7.1; 6.7 |
| ocean-16, where all microbatches are in flight and none overlap | 12.9 | 13.2 | 6.4; 6.6 |

**That pair does not confirm the gain,** since the cores' own speed changed by nearly as much as the step.

**One test of the simulator also fails with it.** `sums_that_are_copied_too_early_are_caught` plants a bug, tries the losses of one delivery with one seed, and no longer sees a wrong digest.
The likely reason is that the new timing leaves no microbatch halfway back at that delivery, which was not traced. The test passes again with the timing of [hot experts](../balance/hot-experts.md) on top.
It should force that scene, and such a change to a fault test needs an independent review. The suites `lots`, `hand_over`, `level_hosts` and `stalls` pass, and `simulator` was not run to its end.

## Wrong guesses

- We took the number in flight for the limit on concurrency. It only has to limit bytes.
- With one token chunk for each host, following the hosts' speeds gives some two and others none, which we thought must hurt. Equal shares took 12.3 s against 11.7 s.
- We hoped that half as many in flight, with an overlap, would also suit ocean-16, by pairing its forward passes with heads. On the rig that took 10.0 s against 8.7 s.
