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
