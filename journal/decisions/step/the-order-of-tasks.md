# The order of a whole layer's tasks

## The problem

In [a step of seven layers on 32 machines](where-the-time-goes.md#a-steps-turn), the load came in waves. All late layers stood idle from 48 to 60 s of 122, in the middle of the step.
The traces gave the cause. Tasks ran from the oldest microbatch to the newest, and one host of two layers had taken more than it could work off. For 40 s it always had an older backward pass, so one forward pass never began there.
The capacity lets a microbatch overtake only about 20 others at that point, so every microbatch from the 17th after it waited in that layer, on hosts that had nothing else to do.

Two more things made the order weaker than it was meant to be. Both suit wide stages, where other hosts wait for the experts.

- Any microbatch's experts preempted every dense stage. A host therefore ran the experts of all waiting gradients before it sent one on.
- Any ready task outranked helping another thread. The oldest microbatch then ran on one thread of eight.

## The options

[An event model](the-order-of-tasks.cpp) has the dealer's bids, rooms and load limit, the order of steering and of the capacity, postponed gradients, and hosts of two layers that recompute. Its costs are those of that run.
It leaves out the step's turn and the credits for gradients, and its hosts are single servers. It gave 105 s for that run's 117 s without the turn. **These seconds are modelled,** for abyss on 128 hosts that compute for 339 s, as the mean of six seeds.

| Order | Steady hosts | A twentieth at 0.45 of their speed | The same without a capacity |
|---|---|---|---|
| Oldest first, and experts before all else | 428 | 513 | 507 |
| Oldest first | 404 | 496 | 453 |
| By arrival | 438 | 517 | 495 |
| Forward passes first | 421 | 499 | 495 |
| Forward passes first, and experts before all else | 1,018 | 881 | 927 |
| Forward passes lead by 128 microbatches | 409 | 471 | 467 |
| **They lead by 0.6 of the window in the first layer, and by nothing at the head** | **401** | **454** | **452** |

A lead of 0.5 to 1 window made no difference. The lead falls along the line because the gap between a layer's forward and backward microbatches does: it is the whole window in the first layer.
So a forward pass waits only for backward passes that are well behind their usual place.

With that order, these changed little or cost memory that hosts do not have.

| Change | Steady hosts | With slow ones |
|---|---|---|
| Bids that weigh held visits by 0.15, 0.6 or 1, in place of 0.3 | 402 to 409 | 452 to 463 |
| Bids that lean toward the planned shares, weakly or strongly | 401 to 420 | 455 to 481 |
| No load limit | 399 | 459 |
| 256 in flight, in place of 384 | 411 | 459 |
| Postponing without limit once a layer's last forward pass has ended | 396 | 457 |
| Room to postpone 16 token chunks, in place of 3 | 389 | 427 |
| Hosts of two layers that need not recompute | 392 | 440 |

## On machines

The model cannot say what sharing more loops among eight threads costs, and the rig has too few cores for a line of such hosts. So each order ran once on the same 32 Zen 4 VMs, the new one first, with equal digests.

| | Step 1 | Step 2 | Step 3 |
|---|---|---|---|
| Seconds, before | 220 | 215 | 198 |
| Seconds, after | 233 | 206 | 197 |
| Share of the step in tasks, before and after, % | 73 and 73 | 72 and 77 | 78 and 79 |
| A core's seconds in user space, before and after | 137 and 138 | 137 and 139 | 136 and 137 |
| A core's seconds that neighbours stole, before and after | 12 and 19 | 10 and 11 | 9 and 10 |

**No gain is shown.** The model expected 4% on this short line, which is less than what the neighbours change. Step 3 of the old order had no wave on these machines. The strict order costs at most 1% of processor time.
It was kept because it removes a stall that was seen, because the model's gain grows with the depth, and because causal pieces need a host to finish its oldest piece first.

## Wrong guesses

An earlier study [in virtual time](dealing.md#in-virtual-time) found nothing for either half of this. It had eight layers and no host that recomputes, and its forward passes went before all backward ones.
