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

A host has a *symptom* if one of its parts is both slower than the median host's and busy for more of the time ([`symptoms.rs`](../crates/coordinator/src/health/symptoms.rs)).
Both are needed. Rank 0's disk is the busiest because it writes more files, and a slow disk that is hidden behind the next step costs nothing.
A round trip counts against both of its ends, so the worst end is compared with the round trips that it has no part in. Only a link on which bytes arrive is timed.
A dead link thus stays with [the probes](dead-links.md), which can tell its two ends apart.

## Leaving it out

A symptom alone does nothing, since healthy machines of one type differ by a factor of two. While a host has one, it is charged the time by which the job falls behind the
pace that it would have without the host. It goes when that passes the cost of regrouping, which is the ski-rental rule ([`cost.rs`](../crates/coordinator/src/health/cost.rs)).
A job that has been slow from its first step has no better pace to compare with, so a gross symptom is charged 40% of the time regardless. Afterwards the leader
compares the job's steps with and without the host. If nothing was gained, the host comes back and the job tolerates that pace for five minutes, and then for twice as long.

## Taking it back

| Option | Verdict |
|---|---|
| After a time that doubles, as before | After its faults had ended, `e16754d` stayed on 122 of 128 hosts for four minutes. A fixed 45 s would instead lose about 10 s in each minute of a lasting fault. |
| **Test the slow part while the host is out** | Built ([`checkups.rs`](../crates/coordinator/src/health/checkups.rs)). The same test on healthy hosts is the control. |

The tests must pass for 27 s, so that a fault which comes and goes every 20 s costs one restart and not one for each time.

## The leader

A standby could simply take the lease from a leader whose renewals are late. But a leader relies on nobody else having led unless its own lease has gone unrenewed for 4 s
([why](an-old-store.md)). So the leader resigns instead, and only when a standby has shown that its own writes are prompt. Otherwise a slow store would have the servers take turns for ever.

## Deadlines

[An earlier entry](hung-hosts.md) rejected a limit on a step, because steps last from milliseconds to minutes. That is still true of ending a step: one with an evaluation may take
a hundred times the usual. So the deadline only changes what `status` says. A generation is ended only for a host that is inside one computation, and either uses no processor or keeps most others waiting.
The old watchdog trusted any thread that woke, so a read that retried for ever passed it.

## A recovery beside a disk whose reads hang

The audit hung one disk's reads while a job recovered from another fault, and the job saved nothing for 32.5 s. Holders of a file were asked one after another, so the
leader waited out the disk's timeout for the manifest, although a second copy could be read. A shorter timeout would give up a slow host that has the only copy.
Reads are now [hedged](../crates/checkpoint/src/files/hedging.rs). In the audit's small reproducer the job goes on after 8.9 and 10.5 s, where it took 25.7 and 10.7 s.
