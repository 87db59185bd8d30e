# Planning close to the memory limit

**Problem.** The first run of ocean-128 was on one-core machines of 4 GiB, where a job may use 3.11 GiB. The planner chose its leanest plan: one microbatch in flight, with activations recomputed.
The machine that we watched was idle for 65% of the time and held 1.9 GiB, where the estimate said 2.8. Three cautions had multiplied:

- A host offers 80% of its machine, and the planner used 80% of that, because a job that passed its limit twice would fail.
- The estimate added up buffers that never exist together. Weights are on the wire before there are any gradients, and the save and the cross-check run in the middle of a step.
- Every host kept room for 1.75 times its share of the tokens, in case it turned out to be fast.

## Options

| Plan, in two groups of 64 hosts | Seconds a step | Memory, estimated then and measured |
|---|---|---|
| 1 in flight, recomputing (`a759e5a`'s choice) | About 240, from the bytes sent in 90 s of a cancelled step | 2.8 and 1.9 GiB, before any save |
| 4 in flight, asked for in the job file | 160 to 189 | 3.35 and at most 2.94 GiB, with the host's own process |
| **3 in flight, today's choice** | 186 to 206 in its first five steps | 2.84 GiB; [the measured peak](performance-of-the-streaming-step.md#ocean-128) |

The last row ran on other machines, and partly beside a job of 1,000 hosts. So it is not shown how much of its loss against the second row is the plan's.

| Remedy | Verdict |
|---|---|
| Tell users to set `parallelism.microbatches_in_flight` | The planner is meant to need no tuning. |
| Only lower the margin | A wrong estimate would then fail jobs that ran before. |
| **Restart a job that passed its limit with the leanest plan, and plan for 95%** | Kept (`7fdcfba`). The job already got one restart, but with the same plan, which could only fail again. A wrong estimate now costs speed for a day, and not the job. |
| **Count the larger of the two sets of buffers** | Kept (`b9dd780`). The saver's buffer was also twice what four shards can take. |
| **Try every useful count in flight** | Kept. The list had gone from all to half. A count is skipped if a smaller one needs as many turns. |
| **Limit a fast host to 1.15 times its share where memory is short** | Kept. The room for 1.75 was worth more than a microbatch in flight. We did not time this alone. |
| One group of 128, which holds half as many experts | Not run. A microbatch would give a host about three expert chunks, too few to promise an even load. |

## A healthy first step was shown as stalled

In the same run, `status` said `stalled` for much of steps 1 and 2, and named a different host every few seconds. A job with no usual step time gets 60 s once any host has a symptom, and among
128 machines one always has a mild one. Until the usual time is known, only a severe symptom now counts against a step that is advancing (`10c5e74`).

## Wrong guesses

- We first limited the fast hosts' share only where links are busy. By the planner's measure ocean-128's are not, since one core cannot fill a link, so it changed nothing.
- The test for this job checked only that some plan fits. It now checks that the plan is a useful one.
