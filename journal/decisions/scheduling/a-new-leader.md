# What a new leader needs from the last

**The problem.** After a server's restart, a running job lost its hosts to its owner's other jobs and waited 35 s. `status` also forgot all
earlier recoveries, and had reported stalls of 54 and 34 s as 33 and 16 s.

A new leader knew neither who held which host nor whose turn it was. The simulator showed two ways for that to go wrong
(`crates/chaos/tests/stalls.rs`). If one host of a large job was slow to report, smaller jobs were backfilled onto the rest, and could not be preempted
until they had settled. And with every user's recent use at zero, the turn went to whoever had the oldest job.

| Option | Verdict |
|---|---|
| Rebuild the grants from the rank that each host says it last had | It needs no write. But a host that is late, or was restarted too, says nothing, and the users' turns are still lost. Not built. |
| Keep the hosts in the job's record | Every commit would write up to 1,000 names. Not built. |
| **One record of all grants and of each user's recent use** | Built ([`handover.rs`](../../../crates/coordinator/src/tasks/jobs/handover.rs)). It is written when a grant changes, and otherwise every 30 s. It is only a hint, so its loss costs what every restart used to. |

A job's hosts are reserved for it for up to 15 s while some are yet to report. It starts at once if those present are enough. The price is that the rest
may stand idle for that long if one never returns.

**The cost of a fault** was counted from when the leader noticed it. That left out the timeout that noticed it, and any time before a resize failed. It is now the difference
between two steps' `saved_at`, so it agrees with `trimtab steps` whoever leads. A leader that did not commit the earlier step reads its record from the disks.
The last eight recoveries are in the job's record, and are written by the commit that ends them.
