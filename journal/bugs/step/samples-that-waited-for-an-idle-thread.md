# Samples that waited for a thread that was never idle

## The problem

reef ran on 1,000 hosts of one thread, each of which was a group by itself. No token left a host, and yet steps of 67 to 73 s had 35 to 41 s of waiting. Machines were about 60% busy throughout. On 128 hosts it was no better.

The cross-check computed a neighbour's samples only when a thread had nothing else to do. A host begins no microbatch while 8 MiB of its samples are unchecked, and reef takes about 7 MB from each.
A host that trades no tokens is never idle until it is stopped in the same way. So each waited, between its microbatches, until its neighbour had run out of work.

Eight hosts on the rig showed the same: they stood still for up to 17 s at a time, and went on just as their samples were settled.

## Options

| Option | Finding |
|---|---|
| Allow more unchecked bytes | The samples of a whole step would have to fit, so memory would grow with the batch. |
| Raise a sample's priority once its sender is near the limit | Not built. A task that is queued cannot change its place. It would also serve the slowest host of a larger group. |
| Always check at once | Hosts that trade tokens would lose work with which they fill their waits. |
| **Check at once on a host that is a group by itself** | Kept |

Step 2 on the rig took 48.4 s against 59.9 s, with 18% of waiting against 34% and the same digest. That is one run of each. A second pair was given up, because other work took half of the cores.
What remains lies at the step's end, where hosts whose speed was overestimated finish alone.

The change was taken out with `fbd7cd43`, and timed again when it was restored for 0.2.0. Both programs were release builds, and ran reef without a capacity on eight hosts with 16,384 tokens each, beside three other rigs.
Steps 2 and 3 took **60.1 and 58.1 s against 69.7 and 66.1 s**, with 6% of waiting against 31% and the same digest. That is one run of each, four minutes apart, since a time limit cut off the rest of each pair.
The new program had the slower moment: its arithmetic took 51 s against 44 s.

## Wrong guesses

- We first blamed the routing of partitions that straddle groups. [The model of that](../../decisions/step/floors.md#dealing-microbatches-in-order-of-time), given the run's own counts and speeds, ended at 1.43 to 1.49 times
  the even time with either deal. It also could not explain why no machine was ever full, since over two fifths of the hosts had a whole partition and waited for no routing.
- The model had promised 1.17 for this run. It knew nothing of the cross-check, and we had not tried the job on eight hosts first.
