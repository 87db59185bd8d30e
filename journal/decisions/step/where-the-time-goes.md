# Where abyss's time goes on 128 machines

## The question

abyss has run on 64 machines, and its figures for 128 are modelled. One machine cannot hold its 22 billion parameters with their state, and has no such links or slow neighbours.
How far is a step at the full size from what those machines could do, what do the hosts wait for, and why are the last ones last? One step on 128 machines answers that.

## Before whole layers

This is the first step of `79db17ff`, against which the target is set, from random weights and with 4,194,304 tokens of the reference corpus. It is one run, and a first step has no measured speeds to place by.
The 128 VMs had 8 virtual cores of a Zen 4 and 32 GB each, and all were stable hosts. Their traffic passed a tunnel on their own cores. The planner chose eight stages.
`bench/time_spent.py` made the figures from the hosts' traces and the kernel's counters, and we did not measure what tracing costs.

| | Seconds | Tokens/s a machine |
|---|---|---|
| From the submission until the step was saved | 1,567 | 20.9 |
| The step, from the first weights to the gradient's norm | **1,542** | 21.3 |
| **The limit** | **439** | 74.6 |
| The limit if gate and up values were not computed again | 355 | 92.3 |

**The step takes 3.5 times its limit.** A token needs 12.3 GFLOP in 16 bits or bfloat16 and 12.3 in bytes. Just before the job, `bench/peaks.c` on all eight cores gave a mean machine 1,371 and 2,792 GFLOP/s for those.
The limit spreads that work evenly over all such peaks, and counts nothing else. It leaves out Winograd's form, which can beat a bare loop by up to a third. A host's 64 GB would need 450 s of a link of 142 MB/s, so this placement's traffic is a limit of the same size.
These machines are far slower than [the 64](the-target-on-machines.md#abyss) on which this release trained 40 tokens/s.

| Phase, in seconds | Half of the hosts | 90% | The last |
|---|---|---|---|
| Weights have arrived | 19 | 21 | 22 |
| First forward pass | 52 | 96 | 143 |
| First backward pass | 147 | 244 | 299 |
| Last forward pass | 1,209 | 1,442 | 1,485 |
| Last arithmetic | 1,515 | 1,534 | 1,538 |
| Gradients have arrived | 1,542 | 1,542 | 1,542 |
| Update | 1,544 | 1,545 | 1,548 |

The long tail is 4 s. The commit came 23 s after the norm, beside the next step.

| Up to the 90%, at 1,534 s | Share of the threads' time, % |
|---|---|
| Computing experts; dense stages | 32.0; 23.5 |
| Checking; packing and adding rows | 1.4; 0.5 |
| **Experts wait for a token holder's gradients; for its rows** | **19.6; 10.8** |
| Token holders wait for experts | 1.6 |
| Waiting for the step's gradients; for its weights | 2.7; 1.0 |
| Waiting for a neighbouring stage; for spill; for capacity; for a sample | 0.9; 1.1; 0.7; 0.7 |
| Some threads are idle while others have tasks | 3.0 |

A wait is a time in which no thread of a host had a task, and it goes to the message that ended it. In 20,975 sampled waits that message was on its way for 40% of the time, and had not been sent for 60%.
By the kernel's counters, the cores spent 43.6% in user space, 6.9% in the kernel and 42.9% idle, and 6.7% was stolen by other tenants. Sending is that 6.9% and the tunnel's part of user space. The disks were busy for under 0.3%.
The fullest machine used 26.8 GiB in all.

**Why the last were last.** The last four belonged to the stage that ends every backward pass, and three of them had been idle for about half of the step. They waited for others. The time is lost in the middle of the step:

| Seconds | The median host is in tasks for | The busiest hosts, with the share of their time that was stolen |
|---|---|---|
| 200 to 300 | 65% | 100%: h91 17%, h9 45%, h85 10% |
| 600 to 700 | 68% | 99 to 100%: h31 39%, h69 40%, h56 24% |
| 1,000 to 1,100 | 50% | 99 to 100%: h85 44%, h31 42%, h82 53% |
| 1,300 to 1,400 | 48% | 92 to 100%: h82 41%, h17 37%, h85 31% |

From 100 s to 1,400 s some host was always fully busy, and nearly always one whose neighbours took its cores. **Which host that is changes every few minutes,** and over the whole step none was in tasks for more than 84%.
The peaks before the job ranged from 0.47 to 1.35 of the mean, and did not predict it: h69 had been above the mean.

## What follows

- The hosts mostly waited, for the slowest of the moment, since a microbatch needs all 128. Placing by the last step's speeds cannot follow that. Work must be dealt within a step, to whichever replica is free.
- Arithmetic took 657 s of a thread's processor time, which is 1.5 times the limit. With no waiting the step would be within twice the limit, and after that only cheaper formats help.
- On these machines today's formats cannot reach 78 tokens/s at all. Twice this release is 43.

## The question for whole layers

Do whole layers, dealt within the step, gain at least 1.15 times over `79db17ff` on the same machines, with their real links and neighbours? The rig has neither.
Seven layers on 32 machines have the target's number of replicas for a layer, and its ratio of microbatches to layers. If that gains, one step at the full size gives the second table.
