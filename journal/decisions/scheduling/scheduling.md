# Scheduling: preempt freely, but never twice in a hurry

**The problem.** Forty users share one pool for weeks. A newcomer should start in seconds, a job that needs every host must
not starve, and hosts must stay at work. Batch schedulers cannot have all three, because a running job is sacred: they ask for
run times and drain the machine for large jobs. Here every step is saved and the hosts never change the result, so stopping or
resizing a job costs about one step. The danger moves from waiting to thrashing.

**The shape.** Work out what each job deserves as if changes were free (`shares.rs`), then move toward that lazily (`moves.rs`).
[docs/operations/scheduling.md](../../../docs/operations/scheduling.md) has the rules.

## Each rule, taken out

On the model pool of `crates/coordinator/src/scheduler/tests`, where a change costs 0.3 s and the unsaved step. *Busy day*: 200 jobs of 40 users on
32 hosts, half of them one user's. *Large*: the share of an hour that goes to a 32-host job, among four users' streams of small jobs,
its owner's included; even is 25%. *Turns*: starts and stops of one of two jobs that each need the whole pool, in an hour.

| Variant | Host time in saved steps | First wait: median, worst | Changes a job | Large | Turns |
|---|---:|---:|---:|---:|---:|
| **All the rules** | **92.7%** | **1.5 s, 38 s** | **3.6** | **21.7%** | **31** |
| Never preempt or resize | 82.8% | 90 s, 229 s | 1.1 | 100% (it came first) | 1 (the other never runs) |
| A running user has no edge over a rival | 84.8% | 0.5 s, 38 s | 7.4 | 20.8% | 720 |
| No settling after a change | 92.3% | 0 s, 0 s | 4.1 | 21.4% | 31 |
| Settle for a flat 3 s | 93.2% | 0.5 s, 2.5 s | 3.9 | 21.8% | 31 |
| Settle for at least 10 s | 93.1% | 2.5 s, 38 s | 3.1 | 20.7% | 30 |
| Charge users only for the hosts that they hold | 91.4% | 1.5 s, 38 s | 3.6 | 17.2% | 31 |
| Charge for backfill while a user's first job waits | 92.9% | 1.5 s, 38 s | 3.6 | **0.2%** | 31 |
| Backfill the hosts that a large job is gathering | 93.0% | 0 s, 74 s | 3.4 | **0.2%** | 31 |
| Take hosts for any growth, not only by a quarter | 92.7% | 1.5 s, 38 s | 3.7 | 21.7% | 31 |

- **Wrong guess: that settling is what stops thrashing.** It is the incumbent's edge. Without settling the busy day hardly changes; without the
  edge, equal users swap every few seconds and a tenth of the pool is lost.
- **A flat 3 s beats the chosen rule on this workload**, whose steps take half a second. We keep settling in proportion to a job's first step
  because the target job's steps take far longer: under both "flat" and "none", a job with one-minute steps is stopped before it has saved anything.
- **There are two ways to starve a large job**, and each took it from 22% of the pool to 0.2%. Its owner's small jobs keep the owner's use high; and
  every backfill must settle in its turn, so the hosts are never all free at once.
- **The threshold on growth earned nothing, and was removed** (it is in `8804cc8`). The last row is what runs now.

Priority orders only a user's own jobs. Anyone can write `priority = 1000000`, so across users it would undo fair share.
Recent use was at first not stored, since it halves every ten minutes anyway. That let a restart end a user's turn: see [a-new-leader.md](a-new-leader.md).

A round for 1,000 hosts and 5,000 jobs took 5.7 ms on a busy machine, with the model's own work.

## The trial

`bench/pool/trial.py`: real processes, 32 hosts, two servers, three etcd members. One user queues 100 jobs at once, and 39 others 100 more over
150 s, from 2 to 32 hosts and 40 to 1,500 steps; ten endless ones are cancelled. Two hosts are killed seven times, the leader once, and every process once.
Only the last two count as outages, until some job saves a step again; killed processes are restarted at once. The first step after any change counts as lost time.
`status` is the whole command, from the start of its process. All runs used the optimised development build.

| Machine, seed | Jobs that ended once, with every digest of the solo run | Host time saving steps (≥ 85%) | To a light user's first saved step, median (≤ 15 s) | Cancel, worst (≤ 5 s) | `status`, median and 99th percentile (≤ 100 ms) |
|---|---:|---:|---:|---:|---:|
| 8 cores to itself, 1 | all | 94.8% | 0.67 s | 0.08 s | 33, 90 ms |
| 8 cores to itself, 2 | all | 91.5% | 0.34 s | 0.09 s | 32, 87 ms |
| 8 cores to itself, 3 | all | 95.5% | 0.53 s | 0.09 s | 36, 89 ms |
| 8 cores to itself, 4 | all | 93.2% | 0.43 s | 0.08 s | 33, 81 ms |
| 8 cores to itself, 1 (at `3d86541`) | all | 95.4% | 0.59 s | 0.10 s | 34, 94 ms |
| 32 cores under other work, load about 100, 1 (at `6440915`) | all | 96.1% | 0.67 s | 0.13 s | 32, 97 ms |
| 32 cores under other work, load 200 to 600, 1 | all | 91.0% | 6.3 s | 2.8 s | 387, **2,328 ms** |
| 32 cores, idle; commit 52e123e | all | 96.1% | 0.33 s | 0.21 s | **107 ms** |
| 32 cores, idle, 1 (at `546537c`) | all | 96.7% | 0.22 s | 0.11 s | 11, 30 ms |
| The same, 2 | all | 93.4% | 0.58 s | 0.10 s | 13, 34 ms |
| The same, 3 | all | 97.5% | 0.58 s | 0.14 s | 14, 40 ms |

`status` had little slack: 37 processes shared 8 cores, and each request read the store twice, for the token and to confirm that the server still leads.
Skipping the second read would let a leader that was frozen show a client an older step. In the runs that name a commit, the command makes its two requests side by side. That gained nothing measurable.
Since tokens moved into the [register](../store/an-old-store.md), a request reads the store once. The last three rows have that, and the change below.

One cost was hidden in the trial's own faults. A leader has in memory only the records that it committed, so after each outage every `status` of an older
job asked all 32 hosts where its records lie. The server now keeps each job's figures until its next step. Medians for 20 finished jobs on 32 idle
hosts; the two rows are of different builds on a busy machine, so compare along them:

| | The leader that ran the job | The next leader, first time | Again |
|---|---:|---:|---:|
| Before | 17 ms | 35 ms | 32 ms |
| With the figures kept | 10 ms | 21 ms | 11 ms |

The first call still pays. Trying the hosts of the keeper's
last survey before asking all would cure those too; it is not built.

## 100,000 steps

`bench/pool/soak.py`: a tiny job on three hosts with the embedded store, at `feede48`, on a heavily loaded machine. Memory is the largest process's anonymous memory.

| Step | Host MiB | Server MiB | Files | Store MiB | History MiB | Other files MiB | Kill all to next saved step |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 10,000 | 55 | 5.2 | 66 | 0.53 | 13.8 | 1.10 | 0.41 s |
| 20,000 | 78 | 5.6 | 57 | 0.53 | 27.5 | 1.05 | 0.56 s |
| 30,000 | 122 | 5.9 | 66 | 0.53 | 41.2 | 1.08 | |
| 50,000 | 123 | 6.1 | 68 | 0.53 | 68.7 | 1.08 | |
| 70,000 | 125 | 6.3 | 68 | 0.53 | 96.2 | 0.72 | |
| 90,000 | 127 | 6.3 | 78 | 0.53 | 123.9 | 0.72 | |
| 100,000 | 129 | 6.4 | 72 | 0.53 | 137.9 | 1.08 | 0.78 s |

The disk grows by its history alone: 720 bytes a step in each copy, and one file for every 8,192 steps. The largest host's memory levels off, but
well above what so small a job needs, and still crept by 7 MiB over the last 70,000 steps. It rises while history segments double up to their 8 MiB limit,
so we take it to be freed buffers that the allocator keeps; we have not proved that.

We ran it again at `3d86541`, with mimalloc keeping freed memory for a minute, on a memory file system, and with a pause after step 81,683. Files, store and disk
were as above, and the restart took 0.41, 0.33 and 0.42 s, so the rise above was probably the machine's load. The largest host went from 51 MiB to 220 MiB by
step 70,000, had 214 at 80,000, fell to 118 in the pause, and had 170 at the end; the server stayed under 25. So memory looks bounded, but is not flat for the
first 60,000 steps. Merging a segment allocated twice what it needed, which we fixed afterwards and have not measured.

**The cause** is the allocator, which we had told to keep freed memory for a minute. With a job whose records are larger, after 9,000 steps the largest host had
72 MiB, and 18 MiB when freed memory went back at once (`MIMALLOC_PURGE_DELAY=0`). We then blamed the scrubber, which read whole files on many threads; reading
256 KiB at a time gained nothing (71 MiB). A short delay would make large jobs fault their parcels back in at every step, so a host now has the allocator give
memory back every 256 steps. The soak again, in the development profile, on a memory file system and four busy cores:

| Step | 10,000 | 20,000 | 30,000 | 50,000 | 70,000 | 100,000 |
|---|---:|---:|---:|---:|---:|---:|
| Before, MiB (restarted at 5,000 and 10,000) | 31 | 44 | 49 | 88 | | |
| After, MiB (restarted at 10,000 and 20,000) | 17 | 22 | 19 | 24 | 22 | 28 |

That is not quite flat: it crept by about 1 MiB in 10,000 steps, and we have not shown where that ends.

## What fuzzing and the security tests found

| Target | Inputs | Found |
|---|---:|---|
| Frames and handshakes | 237,000 | Nothing. |
| Job files; the small ones that pass are also trained | 2,580,000 | Nothing. |
| Manifests, ledgers, file names, and shards that are then trained on | 320,000 | An absurd saved controller state overflowed the controller's report: a panic where overflow is checked. It now wraps, alike on every host. |
| The API, by schemathesis | 6,500 | No crash or hang. The description lacked status 415, and called unsigned numbers signed. |

The test that joins with a wrong secret found that the host said nothing at all, and would have left its operator guessing. It now says why it cannot join.

## Hosts of different sizes

On real machines tide-128 ran on three hosts of 12 GiB while 229 of 4 GiB stood idle. A job's need for memory was that of the fewest
hosts that could hold it, which ruled the small ones out. It is now sized for the smallest host of its widest possible run. The price is that
such a job cannot shrink onto the large hosts alone while the small ones are busy.
