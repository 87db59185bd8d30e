# A majority of hosts

**The problem.** Any two disks confirmed a revision, and a leader with no host at all went on answering from its store. So two hosts of five could confirm a cancel that the other three later undid
([N1](../../bugs/store/n1-n2-n3-outside-the-fault-model.md)), and a server that was cut off with its store took revoked tokens ([N1182](../../bugs/store/n1182-two-stores-at-once.md)). Four tests showed it.
Both entries called this unfixable, because a majority stalls a pool that has lost most of its hosts. But a stall is allowed, and a wrong answer is not. One lost host, or one rack of three, must still cost under 30 s.

**The rule** is in [the architecture](../../../docs/internals/recovery.md#losing-the-metadata-store). Each revision names its voters, and a change of them is joint, as in Raft.

- A majority is more than half of the voters that the newest revision names, or half with the first by name. A revision needs two disks at least.
- Every stable host votes, unless it is draining and three others remain. With three failure domains or more, none gets half of the votes.
- A host is shown as drained only while the present hosts that stay are a majority. If just one stays, it becomes the only voter first.
- Without a majority, a drain or its end takes effect but is not confirmed. Only `drain --forget` succeeds, and if the store forgets that, the pool waits for the host again.
- Before a leader shows a job without a later step that nobody has seen, it fences that step in a revision. A store that goes back to that step's commit then has it taken back.

## Who votes

Only the last two were built.

| Option | Verdict |
|---|---|
| Every known host | Dead hosts pile up where machines are replaced under new names, until the pool stops. So do drained ones. A rack with half of the hosts could not be lost. |
| The hosts that were present at the last revision | It outlasts any losses that come one by one. But after two of five had been down, the return of both and the loss of two others would stall three hosts of five. |
| An absent host keeps its vote until it is replaced, and the tie-breaker moves to a present host | This failed its own test. Of four hosts, the first died, the second took over the ties and died too, and the other two stalled. |
| **The same, with a fixed tie-breaker, and one absent host dropped if the number is even** | Four hosts become three voters, of which any may be lost. |

## Pools of two

A tie-breaker makes the loss of one particular host a stall. The hosts that confirm and those that a new leader hears need only intersect, which leaves two better choices.

| Confirming needs | Taking over needs | What stalls |
|---|---|---|
| Both | Either | A replacement for a lost host, until that is forgotten. So does a pool of spot hosts that loses one of its two stable ones. |
| Either | Both | A new leader while one of the two is away. `the_last_host_of_two_can_be_read_under_the_next_leader` failed. |

Both were built, and both stay. A pool without spot hosts cannot train on one host anyway, so it takes the first. One with them takes the second, once a revision on both hosts has said so, and a spot host keeps the second copy.

## Answering

A round trip to the hosts for each answer would be exact, and would let any client wake a thousand hosts. A leader instead counts a host for three quarters of its heartbeat timeout after it was last heard, and a host leaves only after the whole of it.
The first draft counted a returning host at once. That host may come from another leader, so it now counts only once its revisions have been read.

## What it costs

- A pool gives no status while most of its stable hosts are down, and the loss of one of two racks can do that. Of 300 fresh seeds only 731003 failed, in which a rack with three hosts of five was destroyed. The nemesis now spares a majority there.
- A job no longer goes on with two disks of five if the others are full to the last byte. Two tests pinned that, and now fill two disks first.
- Each change of the voters takes one more revision.

The new timing also broke `hosts_that_stop_again_together_go_together`, which had passed by luck. The first guess was that the leader had looked between the two hosts' reports. That race is real, and costs a second restart, but
the cause was another: the second host was lost 0.1 s after the first had ended the generation, so its loss was not counted.

## Disks that go back too

For N2, a rebooted host could abstain until all have reported. That was not built. After a power cut every host has rebooted, so one machine that stays down would stall the pool.

For N3, a client sends the highest revision that it has seen, and a pool with a lower one refuses it. That helps only a client which outlives the restore, and only until the numbers have caught up.
