# Weights, caps and reservations, and a fair share that remembers days

**The problem.** A model that used the pool as an operator would found that nothing protects a large job among forty users. Four users' jobs each got two of eight hosts, whatever an administrator wanted.
Use halved in ten minutes, which is less than one step of abyss, a preemption waited ten minutes and then threw that step away, and one user's finished jobs could fill every disk.

## Where the orders live

| Option | Verdict |
|---|---|
| The record that hands the schedule to the next leader | It is only a hint, and is lost with the store. A cap that silently ends is a wrong answer. |
| A field of each token's entry | Those merge in any order because they never change. Replacing a token would also drop the limits. |
| Versioned entries that merge | An order that no majority had can outrank a confirmed one of a later leader, unless versions follow the revisions' strides. |
| **One field of the revision, taken whole from the newest** | Chosen. The register already decides which revision that is. |

A weight is stored in thousandths. A leader compares a disk's revision with its own, and a float that is parsed one bit differently would look like a forked history.
A server of `79db17ff` would drop the field, so the orders are refused while a host of that release is connected, as new job keys are.

## Remembering days

Raising the half-life alone to two days breaks three things that ten minutes had hidden. All figures are from the model pool of `scheduler/tests`, unless they are marked as calculated.

- **The incumbent's edge was a fifth of its use.** Without decay, two whole-pool jobs then swing between 44% and 56% (calculated), and turns grow to days. It is now a tenth, and at most 20 minutes on the user's hosts.
  An edge that grows with the square root of use was worked out, and not built: it gives either 62 changes in the first hour or a spread of 12% in a short trial.
- **Every running user was charged an even share,** so that a small job cannot keep a large one out. One small job alone in the pool for a week would have put its owner last for days. That charge now applies only while somebody waits.
- **A heavy user whose job needs the whole pool would wait days behind a job of two hosts,** with the rest idle. While over half of the pool is idle, a waiting user's use halves in ten minutes, as before.

On the busy day of [scheduling.md](scheduling.md), 92.8% of host time goes into saved steps, with 4.0 changes a job. The first wait has a median of 4.25 s and a worst case of 12 s.
That entry has 92.7%, 3.6, 1.5 s and 38 s, for an earlier commit.

**Weights alone do not give shares if `min_hosts` is the larger.** Forty users of two hosts take 80 of 128 before any weight counts. So if some user's share is below their `min_hosts`,
heavier users take their whole share at once when it is their turn, and the order of turns evens out the rest. Equal weights behave as before.
Users who fit side by side are still split by weight alone, to within a host. Letting history move the odd host would have cost every such job a change each few minutes.

## Caps

A job keeps the hosts that it is giving up until it has saved a step. Counting only what is granted would let a user pass their cap for that long, so those hosts count too, and the job that takes their place starts a moment later.
A hand-over within one job counts once.

Disks count only stable hosts, since spot disks come and go. A job counts with its estimate from its start. Stopping it when its files pass the cap would oscillate, because a stopped job keeps fewer steps than a running one.
The default bound is a dynamic threshold, as in a switch's shared buffer: three quarters of what the others have left. A fixed share of 1/users would refuse the one large job that the pool was built for.
Administrators are exempt from the default, so `trimtab run` is unchanged. Hosts that share one file system count its free space several times, so there a user leaves less than a quarter.
A fork's first files and a restore are not checked, but the first are links, and only administrators may restore.

## The trial

On the model pool, forty users with weights of 1, 2 and 4 are within 10% of their shares after half an hour with two changes of leader, on 32 and on 128 hosts, and a reserved job beside them never changes hosts.
`bench/pool/trial.py --sharing` does the like with real processes: 32 hosts, of which 8 are reserved and 4 go to a user at their cap, for 900 s with the leader killed halfway.
**Both runs so far missed the 10%.** All processes shared three cores of a crowded machine.

| Run | Worst share over weight, from the mean | The reserved job | Caps |
|---|---|---|---|
| Counted from the last submission | **17%** | Always its 8 hosts, in one generation | 4 of 4 hosts, and 72% of the disk. 28 jobs named the cap. |
| Counted from the first, at a load of up to 200, and on one core for the last three minutes | **105%**, with 14 users within 10% | The same | The same, but **no job named the cap** in the last answer. We do not know why. |

A user of weight 1 is due only about 110 s on hosts in that time, and a job keeps its hosts for five times its first step. On one core the starts fell from about 20 a minute to under 10, so a single turn
was as long as such a share. We take that for the cause, and have not shown it. The trial should be run on idle cores.
