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

### Seven layers on 32 machines

The job had no dense layer, 32,768 words and 1,048,576 tokens a step. Each program ran once on the same Zen 4 VMs, the new one first. That was a merge of whole layers, dealing, postponed gradients and the four rules of cheaper arithmetic, then with spans of 512.
`79db17ff` was told to make stages of 16 hosts, as it does for abyss. Its own choice for this small model, four groups without a pipeline, was not timed.

| | Step 1, s | Step 2, s | Computing in step 2, s | Sent by a host in a step, GB |
|---|---|---|---|---|
| `79db17ff` | 401 | 280 | 196 | 17.3 |
| Whole layers | 256 | 218 | 143 | 4.4 |
| Gain | 1.57 | **1.28** | 1.37 | |

**So after the first step, all of the gain is in computing, and the share of waiting did not fall.** The head's two hosts were busy throughout, and all others waited for them. The planner had counted the head by its multiply-adds, which the cheaper rules do not touch, and now gives it half as much again.
Step 2 was also still not committed 88 s after its norm. A host with only the head put its save off until a backward pass of experts, which it never has. That is fixed, but was not seen again on machines.

## With whole layers

This is again one first step of abyss, on 128 other VMs of the same kind, whose mean peaks were 1,409 and 2,796 GFLOP/s. The build had both fixes, and differed little from `7a53c9e0`.

| | Seconds | Tokens/s a machine |
|---|---|---|
| The step, until its last arithmetic | **1,114** | 29.4 |
| **The limit** with the cheaper rules, which need 3.8 GFLOP in 16 bits and 17.3 in bytes, and nothing twice | **291** | 112 |

**The step takes 3.8 times its limit, and is 1.38 times as fast as that of `79db17ff`, where the target is 2.** The two ran on different machines.

**This step was never saved.** The next one had begun when one host reported that it could not reach another, and the job started again from step 0. We were collecting traces from all machines at that time, which may have caused it.
The machines' time had run out, so the cause is unknown, and no digest was seen at this size. Between a step's last arithmetic and its commit, one failed link among 128 hosts costs the whole step.

| Phase, in seconds | Half of the hosts | 90% | The last |
|---|---|---|---|
| Weights have arrived | 20 | 21 | 22 |
| First forward pass | 44 | 71 | 78 |
| First backward pass | 141 | 177 | 196 |
| Last forward pass | 832 | 857 | 869 |
| Last arithmetic | 911 | 959 | **1,114** |

**The long tail is now 155 s.** All gradients but the last host's had arrived at 979 s.

| Up to the 90%, at 959 s | Share of the threads' time, % |
|---|---|
| Computing dense stages; experts | 34.0; 30.4 |
| Checking; packing and adding | 1.4; 0.9 |
| Waiting for hidden states; for their gradients | 6.0; 6.6 |
| Waits that a sample ended, most of which are probably for those two as well | 10.0 |
| Waiting for the step's gradients; for its weights | 6.7; 1.9 |
| Some threads are idle while others have tasks | 1.7 |

In 3,248 sampled waits the message was on its way for 19% of the time. The cores spent 58.5% in user space, 5.1% in the kernel and 32.4% idle, and 4.0% was stolen. The disks were busy for under 0.3%.
A host sent 13 GB in place of 64. The fullest machine used 27.8 GiB in all.

**Why the last was last.** h101, a replica of the first layer, was fast until about 750 s, and then lost 36 to 48% of its time to its neighbours. The first layer holds the whole window, and a backward pass must return to the replica that has the activations.
So it worked off its microbatches alone for 138 s, while the other replicas were idle. Its layer computes each chunk again, for lack of memory, which makes that backward pass the dearest in the line.

## What stands in the way

| Of the 1,114 s | Seconds | What would remove it |
|---|---|---|
| The limit | 291 | Cheaper formats |
| Computing beyond the limit | 330 | The backward pass of the dense stages takes 212 s, over twice their forward pass, although it is in bytes. The first layer's hosts repeat their forward pass, and the second runs cost the earlier formats an eighth. |
| One slow replica at the end | 138 | Idle replicas should repeat a slow one's microbatches from their inputs. In the first layer those are only tokens. Replay after a loss needs the same mechanism. |
| Filling and draining, waiting in between, and 22 s of other tasks | About 355 | Causal pieces. In the middle of the step the hosts are busy for 65 to 85% of the time, and whole runs of layers wait behind a slow one. |

Even with no waiting, the step would take 2.1 times its limit. Twice `79db17ff` is 771 s on these machines, which needs the tail and three fifths of the other waiting to go, or less to compute.

## A step's turn

No step of whole layers has been seen saved on machines since the fix of the late commit, and a step's turn took about 40 s there, where the event model assumes 12.
Are steps saved promptly, what does the turn consist of on real links, and which code do Zen 4's cores spend their time in? The rig has neither those links nor that processor. Seven layers on 32 machines answer that in three steps.

The build had whole layers, and arranged the head's matrix only where it is used. It ran once on 32 Zen 5 VMs, and once on 32 Zen 4 VMs. These are the third steps.

| | Zen 5 | Zen 4 |
|---|---|---|
| The step, s | 122 | 198 |
| The mean thread in tasks, s | 86 | 155 |
| Weights have arrived, s | 4 | 5 |
| From the last arithmetic until the gradients have arrived, s | 1 | 1 |
| From the norm until the commit of step 2, s | 8 | 14 |

The turn is no problem after the first step, whose weights take 15 to 23 s. Later ones travel as differences, and all gradients but the last host's leave while the line drains. The 25 s of the earlier run were that drain.
On Zen 5, three loops of the integer products had 61% of the busy cores' samples, some 30 other vector loops 26%, and page faults about 3%.
The run also showed [waves in the load](the-order-of-tasks.md), and the one on Zen 4 [lost its last step to slow disks](../../bugs/scheduling/sound-disks-at-the-end-of-a-large-save.md).

## With replay, on a spot fleet

The first layer no longer arranges the head, tasks have a new order, the kernels are faster, and a step outlives a lost host. No step of whole layers has been saved at the full size, and none has run there on spot hosts.
How long does a step take now, do the stable hosts keep up with its save, and what do one sudden loss and one notice cost in a line of 27 layers? A line of seven cannot say, since its losses and its waiting depend on the depth.
Two steps on 128 machines answer that: a clean one, and one with the two changes that the target's churn brings in that time.

**Neither step was saved,** so the questions about the save and about losses are still open. [A host seemed cut off at every turn](../../bugs/scheduling/silent-links-at-a-steps-turn.md). These are the figures of the first step's pass, with `2dc8e8fb`, on 40 stable and 88 spot hosts.
The VMs were Zen 5 this time, with mean peaks of 2,689 and 5,351 GFLOP/s, which is 1.9 times those above. **So the seconds cannot be compared with the earlier ones,** and `79db17ff` did not run on them. A second first step took about 550 s.

| | Seconds | Tokens/s a machine |
|---|---|---|
| The step, until the gradient's norm | **559** | 58.6 |
| **The limit** | **152** | 215 |

**The step takes 3.7 times its limit,** where it took 3.8. `--dry-run` on one of the machines said 516 s.

| Phase, in seconds | Half of the hosts | 90% | The last |
|---|---|---|---|
| Weights have arrived | 18 | 19 | 19 |
| First forward pass | 40 | 63 | 70 |
| First backward pass | 115 | 140 | 150 |
| Last forward pass | 475 | 487 | 519 |
| Last arithmetic | 515 | 535 | 557 |
| Gradients have arrived | 559 | 559 | 559 |

| Up to the 90%, at 535 s | Share of the threads' time, % |
|---|---|
| Computing dense stages; experts | 32.5; 31.1 |
| Checking; packing and adding | 1.4; 1.3 |
| Waiting for hidden states; for their gradients | 6.2; 6.8 |
| Waits that a sample ended, most of which are probably for those two as well | 10.4 |
| Waiting for the step's gradients; for its weights; for rank 0's grants | 4.8; 2.8; 0.5 |
| Some threads are idle while others have tasks | 2.0 |

In 2,827 sampled waits the message was on its way for 22% of the time. The cores spent 56.5% in user space, 7.8% in the kernel and 33.0% idle, and 2.7% was stolen. The disks were busy for under 0.3%.
A host sent 12 GB, and the fullest machine used 27.1 GiB.

**Why the last were last.** The tail fell from 155 s to 22. The last four hosts computed from the first seconds on, so they belong to the first layers, which end every backward pass. None had over 5% stolen.

| Of the 559 s | Seconds | What would remove it |
|---|---|---|
| The limit | 152 | Cheaper formats |
| Tasks beyond the limit | 203 | On Zen 5 the products run at about 70% of their peak, and two fifths of the time is outside them. |
| Waiting | 204 | **The line fills slowly.** The first microbatch needs 70 s to the head and 150 s there and back, although its arithmetic takes about 40 s. The early layers have used up the window after about 50 s, and idle for 60 to 100 s. The drain takes about 80 s. |

The first microbatch's way is the next thing to trace. In a first step it meets cold links, fresh memory and the rest of the weights, so a second step may be much better, but none has been seen at this size.

## A second step

Every figure above at depth is of a first step, with cold links and fresh memory. Does the line fill as slowly in a second one, and does a job with gigabytes on each host outlive the loss of a tenth of its machines?
The rig has neither the memory nor the links. Fourteen layers on 32 machines answer both, and a batch ramp makes the first step short.

This was `4a595146` on Zen 4 VMs, 20 of them stable, with 1,048,576 tokens in the second step.

- The step took 381 s, and the mean thread was in tasks for 282 s. That is 20 core-seconds for a visit, where one core alone needs 15. The dense stages took as long as the experts.
- The first microbatch was back after 60 s, against 105 s in the first step. So about two fifths of a first step's slow fill are its own, and probably fresh pages: while memory grew, up to 24% of the time was the kernel's and 17% was stolen.
- We destroyed three spot machines about 10 s after the commit. The job restarted from the saved step, every expert served after 9.4 s, and all copies were back after 25 s.

## The target's run

No step of 4,194,304 tokens had been saved on 128 machines with whole layers, no pair of old and new had run on the same ones, and a loss had not met a line of 27 layers.
Is a step twice as fast as that of `79db17ff`, what do one loss and one notice cost it, and does the job outlive a tenth of its machines? Only the target's size answers those.

**The step was 2.11 times as fast: 484 s against 1,020.** Three runs took turns on the same 128 Zen 5 VMs, each once: `600be845` undisturbed, `600be845` with faults, and `79db17ff`. Two machines were replaced by others of their kind before the last.
A batch ramp gave each job a first step of 524,288 tokens, so the timed step is a second one, from random weights and with no evaluation. The new build had 40 stable and 88 spot hosts, and the old one only stable ones. The mean peaks were 2,581 and 5,095 GFLOP/s.

| The second step | `79db17ff` | `600be845` |
|---|---|---|
| From the last gradient's norm to this one's, s | 1,020 | **484** |
| From commit to commit, s | Not seen | 484 |
| Tokens/s, and for each machine | 4,110; 32 | **8,660; 68** |
| The limit of its own formats, s | 235 | 160 |
| The step over that limit | 4.3 | 3.0 |
| The first step, s | 334 | 177 |
| Sent by a host, GB | 67 | 12 |
| The fullest machine, GiB | 29.2 | 28.7 |

**The margin over 2 is 5%, and one pair cannot resolve that.** The old release ran half an hour later, when 4.2% of the time was stolen, against 2.9%. Its speeds for placing came from a short step, and in its best five minutes it advanced at the pace of a step of 730 s.
Its step was still not committed about a minute after its norm, when the machines' time ran out. The two builds have other bits, by the new rules. The target's other form, 78 tokens/s a machine, is missed.

| Phase, in seconds | Half of the hosts | 90% | The last | The last in `79db17ff` |
|---|---|---|---|---|
| Weights have arrived | 11 | 13 | 13 | 12 |
| First forward pass | 25 | 35 | 37 | 70 |
| First backward pass | 61 | 77 | 87 | 172 |
| Last forward pass | 417 | 431 | 467 | 970 |
| Last arithmetic | 451 | 465 | 481 | 1,018 |
| Gradients have arrived | 483 | 483 | 483 | 1,020 |

| Share of the threads' time up to the 90%, % | `600be845` | `79db17ff` |
|---|---|---|
| Computing dense stages; experts | 35.5; 34.5 | 20.5; 28.1 |
| Checking; packing and adding | 1.4; 1.5 | 1.1; 0.5 |
| Waiting for hidden states or their gradients, with the waits that a sample ended | 18.7 | 2.5 |
| Waiting for rows, their gradients and spill | None | 38.9 |
| Waiting for the step's gradients; for its weights | 3.6; 1.9 | 3.1; 0.7 |
| Some threads are idle while others have tasks | 2.1 | 3.4 |

The new build's cores spent 63.2% in user space, 7.4% in the kernel and 26.5% idle. Its disks were busy for 1.2%. **Arithmetic is about 68% of the whole step, where the aim was 75%.**
Of the 2.11, about 1.5 is less time in arithmetic, and 1.4 a greater share of it. So the pipeline by itself misses its aim of 1.55.

**Why the last were last.** h10 and h1 hold the first layer, which ends every backward pass, and lost 6 and 14% of their time to neighbours. They ended 12 s after the third. No host was in tasks for more than 83%.

### What the faults cost

The second run was the first one again. About 85 s after the first commit we destroyed one spot machine, and 160 s later gave another a notice of 30 s, and then destroyed it. Both were replaced, but the newcomers had not yet computed when the run ended.

| | Undisturbed | With a loss and a notice |
|---|---|---|
| From commit to commit, s | 484 | **552** |
| Microbatches that ran again, of 1,024 | 0 | 76 |
| The digest | `f72a34d87ec5` | **The same** |

Every expert served again 10.3 s after the loss, and the copies were back after 9.6 s. The leaver's copies were safe after 4.2 s. The busiest host had 1.43 times the mean load over the two steps, against 1.26 in the first.

**A change costs about 34 s, which gives 93% at the target's 7.7 changes an hour.** That is a calculation from one step with two changes. It leaves out the hand-over to a newcomer, which we did not see, and the step in which the job is a host short.
A loss of rank 0, or one while the weights travel, costs a restart. So 90% is plausible, and no hour of churn has shown it.

Just after that step's commit we cut off 13 spot machines at once, every seventh. We cut their links and did not destroy them, so that the old release could have the same machines.
The pass went on with 115 hosts. Every expert served after 15.6 s, and 46 GiB of copies were back after 18.4 s. A minute later we cut off all spot machines. The pool still showed the saved step with a copy of every file, and had repaired 209 of 304 GiB when we stopped it after 35 s. No job was resumed from that state.

### What still stands in the way

| Of the 484 s | Seconds | What would remove it |
|---|---|---|
| The limit | 160 | Cheaper formats, or AMX |
| Tasks beyond the limit | 181 | [At most a tenth](../arithmetic/tuning-on-zen-5.md) is left without a change of bits. The rest is attention, packing, the second runs, and cores that are slower when all eight work. |
| Waiting | 143 | The weights take 13 s, and filling and draining roughly 50 s of a mean host. The rest lies in the middle, where runs of layers wait behind a host that its neighbours slow down. |

The event model had promised 398 s and the weights' time for this build, so it is still 15% too kind. `--dry-run` said 583 s on a crowded machine of the same kind.
