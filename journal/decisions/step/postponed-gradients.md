# Leaving the weights' gradients for idle threads

**The choice.** In a pipeline, a backward task sends its inputs' gradient first. The weights' gradients wait in spare memory, for up to three token chunks of one layer, and fill the gaps. No bit changes.

## The problem

A backward task computes the gradient of its inputs, which another host waits for, and that of its weights, which nobody needs before the step ends.
The second is about a third of the task. Zero-bubble schedules run it when a device would be idle. A host with whole layers has such gaps: on the rig it waited for 28% of a step.
Our event model gave this change 10% of abyss's step on 128 machines.

## The first attempt

We had built it once (`983cedaa`) and removed it. These runs were of `rig.py --like ocean-16`, with 8 hosts of one thread and an allowance of 256 MiB, on a crowded machine.

| Placement | Postponed | Step, s | Arithmetic, s | Waiting |
|---|---|---|---|---|
| One stage | No | 12.0, 9.2 | 3.5, 2.6 | 26%, 30% |
| One stage | Yes | 11.2, 10.3 | 3.3, 3.1 | 25%, 27% |
| `pipeline_stages = 4` | No | 9.5, 11.0 | 2.6, 3.4 | 27%, 24% |
| `pipeline_stages = 4` | Yes | 10.4, 11.2 | 3.3, 3.6 | 23%, 22% |

Those hosts mostly waited for their links, so it showed no gain. A job without a pipeline therefore still postpones nothing.

## What is different now

| Then | Now | Why |
|---|---|---|
| A unit's postponed work was one task, which only experts could preempt. | It is cut into additions of 2^33 multiply-adds. Each looks at the queue after every block, and yields to any task or shared loop. | A thread that began abyss's shared experts would be lost to the next chunk for 0.4 s (calculated). |
| A microbatch kept its place in the window until its gradients were added. | It gives that up when its inputs' gradient has left. | On the busiest host, the gradients wait until the step's end, and would shrink the window for all. |
| The factors waited unguarded. | They have a checksum, which the last addition checks. | All else that waits between two tasks has one. |

- **One bound.** All additions of a unit merge their largest integers, and the last to be dropped adds the bound. Otherwise an overflow would depend on the hosts' memory.
- **An addition that yields goes back into the queue,** at its old place. We did not let urgent work run nested on its stack, because nested work cannot be preempted in turn.
- **Most expert chunks are one addition.** Threads that add to the same sums take turns at a lock, which is held for a large part of a block's time when there are only 384 rows.
- **A sampled unit postpones nothing,** so that its checksum covers its gradient. The same function computes a block either way, with the same checks of each product.
- **These are computed at once too:** a borrowed expert's gradient, for which its lender waits; adapters; the head; expert chunks so short that several go together; and shared experts that already run while a wide stage's tokens travel.

A token chunk of one layer of abyss holds about 0.36 GB (calculated), so the allowance is 1.1 GB. It comes out of the host's spare memory, before any kept gate and up values.

## The gain by itself

The rig had six hosts of one thread on an otherwise idle AMD EPYC, with links of 142 MB/s and pairs of 38. The model is abyss at a quarter of its width, with five layers, 18 experts and 48 token chunks of 1,024 in a step.
With six stages each host has one whole layer, and no replica. The release builds took turns, and each figure is the mean of steps 2 and 3. All digests were equal.

The same arithmetic took from 24 to 28 s, so the second pair of columns divides each step by its arithmetic.

| Stages; chunks in flight | Step before, s | After | Over its arithmetic, before | After | Gain by those |
|---|---|---|---|---|---|
| 6; 8 | 42.3 | 38.2, 42.8, 35.4 | 1.73 | 1.45, 1.52, 1.44 | **1.18** |
| 6; 16 | 36.5, 35.7 | 35.9, 38.6, 34.6 | 1.40, 1.46 | 1.42, 1.38, 1.41 | 1.02 |
| 3; 8 | 41.1, 40.3, 40.6 | 37.2, 41.4, 34.8 | 1.51, 1.56, 1.55 | 1.44, 1.49, 1.43 | 1.06 |

Three runs of the earlier build passed our limit of 150 s and gave no figure, so the first row rests on one, which was presumably its quickest. No run of the later build did. That build also had the changes below, which need a second thread to matter.

**It gains where the window is short,** with about 1.3 chunks for a host. With 2.7 it gains little. The model expected 10% at 2.3 on a line of 128 hosts, and we have not timed it by itself at that length or on separate machines.

## All threads on one chunk

The rest of a chunk's way through a host is what only one thread does. In a trace at abyss's widths, routing took about 25 ms of a chunk, and taking in and passing on its hidden states 20 to 80 ms each, mostly for checksums and fresh pages.

- **Threads now share the checksums of waiting activations.** By our count a layer reads a chunk's 42 MB about twenty times for them.
- **Idle threads take whole calls of an expert.** Before, they shared only the loops within a call, which are short when it has 128 rows.

With one layer of abyss, 16 experts and one chunk at a time on eight threads, threads waited for 7.5, 7.4 and 7.2% of a step before, and for 6.3, 6.2 and 6.2% after.
That is both changes together, and the later build also had [longer expert chunks](long-expert-chunks.md). So little is left to gain here, and postponed gradients can fill what remains.

We had expected the turn of a step to cost much processor time. Loading and checking weights took about 4 ns a weight each, and the update 23 ns, which for a host of abyss is under 2 s of its eight threads (calculated).
Its time on machines is therefore probably the network's.

`bench/rig.py` has since been deleted. Commit `4a595146` still has it.
