# Hosts that are alive but slow

**The problem.** A dead host cost seconds, and a sick one cost everything. On 16 machines with tide-128, `e16754d` saved no step for as long as one machine's link was capped
at 100 Mbit/s. With one slow disk its goodput fell to 8%, and the host was never left out. A host or leader that was stopped for 2.5 s in every 2.8 s passed every
timeout. Five mechanisms each checked that one part was alive, and nothing checked that work advanced.

## Finding the host

| Option | Verdict |
|---|---|
| Hosts report whom they wait for, and the leader follows each chain to its end | Not built. In an all-to-all, a host with a narrow link waits for everyone while everyone waits for it, so the chain is a cycle. The reports also grow with hosts², and say who but not why. |
| Read `TCP_INFO` | Not built. It sees only links, and the simulator could not run it. |
| Leave hosts out in turn when the job is slow | Not built. Even halving takes seven restarts for 128 hosts. |
| **Measure the four places at which a chain can end** | Built. Each host reports how busy its processor and its disk were, how late its timers fired, and a few round trips over the job's own links. |

The design asked for the first. The last answers the same question with reports of a fixed size, and the answer comes with its reason.

A host has a *symptom* if one of its parts is both slower than the median host's and busy for more of the time ([`symptoms.rs`](../../../crates/coordinator/src/state/health/symptoms.rs)).
Both are needed. Rank 0's disk is the busiest because it writes more files, and a slow disk that is hidden behind the next step costs nothing.
A round trip counts against both of its ends, so the worst end is compared with the round trips that it has no part in. Only a link on which bytes arrive is timed.
A dead link thus stays with [the probes](dead-links.md), which can tell its two ends apart.

## Leaving it out

A symptom alone does nothing, since healthy machines of one type differ by a factor of two. While a host has one, it is charged the time by which the job falls behind the
pace that it would have without the host. It goes when that passes the cost of regrouping, which is the ski-rental rule ([`cost.rs`](../../../crates/coordinator/src/state/health/cost.rs)).
A job that has been slow from its first step has no better pace to compare with, so a gross symptom is charged 40% of the time regardless. Afterwards the leader
compares the job's steps with and without the host. If nothing was gained, the host comes back and the job tolerates that pace for five minutes, and then for twice as long.

## Taking it back

| Option | Verdict |
|---|---|
| After a time that doubles, as before | After its faults had ended, `e16754d` stayed on 122 of 128 hosts for four minutes. A fixed 45 s would instead lose about 10 s in each minute of a lasting fault. |
| **Test the slow part while the host is out** | Built ([`checkups.rs`](../../../crates/coordinator/src/tasks/health/checkups.rs)). The same test on healthy hosts is the control. |

The tests must pass for 27 s, so that a fault which comes and goes every 20 s costs one restart and not one for each time.

## The leader

A standby could simply take the lease from a leader whose renewals are late. But a leader relies on nobody else having led unless its own lease has gone unrenewed for 4 s
([why](../store/an-old-store.md)). So the leader resigns instead, and only when a standby has shown that its own writes are prompt. Otherwise a slow store would have the servers take turns for ever.

## What real machines showed

[The figures](../step/performance-of-the-streaming-step.md#sick-machines) are for tide-128 on 16 machines. Under the same faults `e16754d` kept 47 to 66% of its goodput with a delay, 10% loss or
a competing program, 8% with the slow disk, and none with the narrow link. Every fault in the simulator's tests is gross, and they all passed before these defects were found.

| What happened | Cause | Correction |
|---|---|---|
| One stopped host took its machine's other hosts out with it. | Its late answers counted as round trips to its machine. | Round trips of a stopped host are ignored. The job then kept 127 of 128 hosts. |
| On 8 machines, one that lost 10% of its packets was never left out, and goodput stayed at 70%. | The usual step is a median, which rose from 0.97 to 1.26 s before the loss had added up to a restart. The slow pace had become the standard. | For two minutes, a job is held to the pace that it had when the symptom appeared. A longer median would not help a young job, and a pace that held for ever would blame hosts for drift. |
| In the same run the symptom vanished for 7 s, and its account was cleared. | Only a round trip that loses a packet shows the loss. | A mild symptom of a link may lapse for 10 s. A longer window for round trips would also have let one hiccup count as severe for long enough to cost a restart. |
| A narrow link and a slow disk at once made a gap of 25 s. | The link ended the generation, and only its machine was left out. The next generation waited 7 s for the slow disk's listing, and charged it for 7 s more from nothing. | When a choked host ends a generation, hosts with severe symptoms go in the same restart. |
| With that correction, the same faults on smaller machines made a gap of 21.3 s, and three restarts. | No step was being saved, so the disk had little to do. Two more hosts became suspects 2 s before the restart, presumably for their disk, and were acquitted as bystanders. The restart then waited 8 s for that disk's listing. | Any symptom of a disk now suffices to go in a restart for a severe one. **Only unit tests cover this, so the 20 s with two faults count as missed.** A disk that has shown no symptom yet still costs the 8 s. The next thing to try is to start without a late listing when every file has another copy. |

Earlier trials had led to three more. The job's slowness is charged to every suspect, so healthy hosts with a passing symptom went out with the sick one (`88ac82d`).
The gain was judged on the first steps after a restart, which are slower (`5669865`). And a commit that followed a late one made the usual step look shorter than it can be computed in (`f643ed2`).

In 20 minutes with no fault, 2-core machines gave no wrong verdict. But one of them slowed to about 64% of the others' speed, twice, and the job's steps to 1.4 s.
Means over 100 steps ranged from 1.0 to 1.2 s before that. Such drift would explain why an earlier audit, which had no clean run afterwards, measured 92% and then 80% under repeated kills.
With clean runs on both sides, twenty kills cost 4%.

What remains:

- **A mild fault is tolerated for long.** A job that is a quarter slower than it would be without the host acts after 36 s, and one that is under a tenth slower never does.
  On the 8 machines, a competing program left the job at 85% and was not acted on, since doing without one machine in eight was expected to cost nearly as much.
- **About three steps a minute wait 0.8 s longer while a machine with a slow link or disk is out.** That costs about 4%. The leader's tests of the host and repair are the suspects, and neither was ruled out.

## Deadlines

[An earlier entry](hung-hosts.md) rejected a limit on a step, because steps last from milliseconds to minutes. That is still true of ending a step: one with an evaluation may take
a hundred times the usual. So the deadline only changes what `status` says. A generation is ended only for a host that is inside one computation, and either uses no processor or keeps most others waiting.
The old watchdog trusted any thread that woke, so a read that retried for ever passed it.
A stopped PyTorch worker used to take 600 s to notice. Its host now sees that from the process's state, and ended the generation after 16 to 17 s in three trials.

## Hosts that only keep copies

A job whose hosts share a rack keeps its second copies elsewhere, on hosts that send it no vitals. The audit slowed one such disk, and the job saved one step in 10 s for as long as that lasted.
Such a host is now judged by the disk that its heartbeats show. Our first fix passed in the simulator and failed on real processes: it looked for a host that the job did not use at all,
and in the audit's pool of five the other healthy host already kept copies. The simulator now has both layouts.

Such a host's link was not measured at all, since round trips are timed on the links that carry tokens. We could have had the leader test it every few seconds, but a test takes from the link
that it measures. Instead each host times its own writes to such a holder, and what the holder's disk does not explain counts against its link. Large saves fill a healthy link too, and a job would then try
one idle host after another. So the symptom counts only once the job has fallen behind its own earlier pace.

## A recovery beside a disk whose reads hang

The audit hung one disk's reads while a job recovered from another fault, and the job saved nothing for 32.5 s. Holders of a file were asked one after another, so the
leader waited out the disk's timeout for the manifest, although a second copy could be read. A shorter timeout would give up a slow host that has the only copy.
Reads are now [hedged](../../../crates/checkpoint/src/files/hedging.rs). In the audit's small reproducer the job goes on after 8.9 and 10.5 s, where it took 25.7 and 10.7 s.

## Three seeds with `save.every = 4`

Each missed the simulator's limit of two saved steps within 30 s of a fault. None gave a wrong answer.

**Seed 4077** (`--slow-parts --gradient-log`) delayed a link before the job had been timed. Its first usual step, 8.7 s, was thus one that the link had slowed, and regrouping
is taken to cost at least a usual step. So the slower the host, the longer it stayed: here 24 s. A severe symptom is now also weighed against the step from before it began, or against
the restart alone if there was none, and the host goes after 13 s. Mild symptoms keep the higher threshold, since healthy hosts have them too.
Seeds 167 (a slow disk, with every step saved) and 3740 (a slow processor) of `--slow-parts` had the same cause.

**Seed 4036** (the same flags) slowed a processor twentyfold. The host reported that it had not run for 18, 22, 30 and 47% of the time, just short of severe, and was then lost.
It came back with nothing known against it, and the job took it in and waited another 14 s. A host that is lost while its process has kept stopping for three looks now stays out until it passes its tests.
The price is that a host which is killed in that state also waits for those tests. A mild symptom still does not explain a failed link, which is probed as before.

**Seed 1,003,145 still fails.** Finding its dead link and restarting take 10 s, and the job then advances without a break. But on 7 hosts in place of 8, each host takes part in several of the
8 microbatches instead of one. The simulator charges up to 450 ms for each phase of each microbatch, whatever its tokens, so a step takes about 4 s instead of 1.4 s. Step 5 is saved 18 s after the fault, and
step 8 is being written when the limit ends. A slightly shorter timeout for the link would pass this seed and cure nothing, so we changed neither the system nor the test.
