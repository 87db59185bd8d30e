# The target, on separate machines

> These runs had builds up to `fbd7cd43`, whose speed work was taken out before any release and has returned only in part. None was repeated with 0.2.0.

## The questions

1. Where does the time go when one of ocean-16's machines is replaced? [The first run](deliveries.md#a-question-for-separate-machines) recorded neither the stages of a hand-over nor the bytes on links and disks,
   and one machine has no such links. The job needs 16 machines.
2. What does a pipeline still wait for, now that its window counts token chunks? The same machines hold seven layers of abyss.
3. Does a host among 1,000 keep 90% of its speed among 128? Each needs a core of its own, so that takes 125 machines of 8 cores.
4. Does abyss save three steps at 39 tokens/s a machine, and go on after a loss? Fewer than 58 machines lack the disk, 64 give even stages, and two spares stand in for a slow or lost one.
5. What does ocean gain over `14289529` on 16 machines of 8 cores and on 128 of one, and what does it keep while spot machines are replaced?

## What a pipeline still waits for

With the window in token chunks, the seven layers took 103 s for their second step, against 107 s on other machines before. That is within the noise. Of those seconds, 48 were arithmetic and 38 were waiting.

The machines' speeds ranged from 0.80 to 1.11 of the median. The slowest had a queue of backward passes, behind which a young microbatch's forward pass waited for up to 27 s. Capacity is counted in order, so all later microbatches
waited too, and near the end of the step the pipeline drained and filled again. That looked like an inversion of priorities, so we wrote a small model of the queues, with the trace's costs and latencies.
The table gives the busy share of a step of 384 microbatches with exact capacity, as the mean of two or four draws of the speeds.

| Order of a host's tasks | 8 stages, speeds deviate by 6% | 8 stages, 11% | 4 stages, 6% | 4 stages, 11% |
|---|---|---|---|---|
| **The oldest microbatch first** | 0.801 | 0.733 | 0.762 | 0.708 |
| Forward passes first | 0.773 | 0.715 | 0.768 | 0.713 |
| By arrival | 0.611 | | 0.640 | |
| By when it would be due, if each microbatch moved evenly | 0.811 | 0.740 | 0.791 | 0.727 |

**The guess was wrong.** The best order gains one point in the plan that abyss gets, so it was not built. The slowest host has that work to do in any order, and the spread of the speeds costs seven points.
With 110 in flight in place of 73, the model also gains only one point.

That run's fullest host used 16.7 GiB, where 21.5 were planned. The estimate adds up peaks that can coincide and seldom do: a fast host's larger share, a stage that is arranged to be checked, a sampled token chunk, and the head's scratch memory
for two chunks at once. Since more in flight would gain so little, we left it on the safe side.

## A thousand hosts

The job was reef with 32,768 tokens a host, on VMs of 8 cores with a host for each core. Each host was a replica group by itself. Each row is one run, and `bench/records/machines/target.jsonl` has every run on this page.

| Hosts | Build | Seconds for steps 1 to 5 | Waiting in steps 4 and 5 |
|---|---|---|---|
| 1,000 | `4deb67b0` | 78, 74, 83, 67, 73 | 35, 41 |
| 128 | The same | 63, 67, 66, 70, 79 | 34, 43 |
| 128 | `84704597` | 59, 63, 58, 42, 45 | 8, 12 |

The thousand ran in one generation, and no host was suspected. Over the five steps a host kept 92% of its speed among 128. **That ratio flatters,** since both sizes waited for half of a step:
[hosts stood still for the cross-check](../../bugs/step/samples-that-waited-for-an-idle-thread.md). The correction makes the steps after the third 1.7 times as fast on 128. The thousand were not run again, so their ratio is now unknown.
The first three steps count their capacity exactly, which keeps all hosts in lockstep.

## ocean

Old and new took turns on the same 16 VMs. These are the mean seconds between the saves of steps 2 to 6.

| Round | `14289529` | `011c60b4` | Gain | The new step over its cores' busy time |
|---|---|---|---|---|
| 1 | 25.4 | 19.9 | 1.28x | 1.44 |
| 2 | 26.7 | 20.1 | 1.33x | 1.47 |
| 3 | 27.9 | 22.5 | **1.24x** | 1.59 |

The targets were 1.6x and 1.2, and both are **missed**. Arithmetic fell from 12.1 to 7.8 s, but the kernel's 4 s stayed, and waiting fell only from 8.3 to 6.9 s. Those hosts shared a network with two other large jobs of ours.
On two other sets of VMs the new step took 17.1 and 17.5 s, which is 1.3 times its busy time. Faster arithmetic hides less of the same traffic, so the links now decide.

On 128 VMs of one core there was time for only two rounds of two steps. The second save followed the first after 337 and 322 s with `14289529`, and after 202 and 208 s with `011c60b4`.
That is 1.67x and **1.55x**, against a target of 1.8x. The new step had 62 s of arithmetic, 15 of other tasks, 57 in the kernel and its tunnel, and 62 to 69 of waiting. These VMs were much slower than those of the earlier runs of that job.

[Replacing a host](../scheduling/replacing-a-host.md) has the runs with spot machines.

## abyss

This is one run of `4deb67b0` on 64 VMs of 8 cores and 32 GB, with two spares, from **random weights**. It had 32,768 tokens a machine, and the planner chose four stages.

| Step | Seconds | Tokens/s a machine | Arithmetic | Kernel | Waiting | Seconds since the last save, or the submission |
|---|---|---|---|---|---|---|
| 1 | 885 | 37.0 | 397 | 79 | 367 | 913 |
| 2 | 808 | 40.6 | 398 | 88 | 289 | 884 |
| 3 | 785 | 41.7 | 386 | 95 | 273 | 777 |
| 4, after a machine was destroyed | 878 | 37.3 | 398 | 96 | 344 | 969 |

- From the first save to the third, a machine trained **39.5 tokens/s**, just above the target of 39.
- **Arithmetic is 49% of a step, and misses 65%.** With no waiting at all it would be 76%. In step 1 the first stage had its first gradients back only after 180 s, and the middle of the step then ran near the processors' limit.
  So most waiting is the pipeline's filling and draining. Smaller token chunks would shorten that, but a chunk is a whole sequence.
- The fullest host used 25.9 GiB with its own process, where 26.9 were planned.
- After the loss, all copies were back in 20 s. **Every expert had served again only after 112 s, against 30,** since a microbatch must climb 28 layers with a whole window of others beside it.
- `verify` found the job sound in 104 s. It did not recompute the step, since no hosts were idle.

The status after seven minutes, 29% of step 1, made us think that too few microbatches were in flight, and we nearly restarted with eight stages. Five minutes later it was 74%. Eight stages remain untimed on healthy machines, and 128 machines were not run.
