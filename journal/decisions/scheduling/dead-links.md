# Dead links between healthy hosts

**The problem.** On 128 machines, 16 hosts came back from a partition with a few of their links still dead. The leader
stopped a healthy job to add them, and the job saved nothing for 54 s, and later for 34 s. There were three causes.

1. Starting a generation was the only test of a link, so every test stopped the job.
2. The first failure closes all of a host's links, so each attempt found one or two of the dead ones. With so little
   evidence, the healthy end was usually the one left out.
3. The host came back after a fixed time, whether or not its links had healed.

## What was built

The leader asks hosts to *probe* each other: to open a fresh connection and complete the handshake
([`probe.rs`](../../../crates/protocol/src/probe.rs), [`health/links/`](../../../crates/coordinator/src/state/health/links/mod.rs)).

| When | Which pairs | What follows |
|---|---|---|
| Hosts are to join a job that can run without them | Each new host with every host of the job, while the job trains | New hosts that pass join; the others are left out |
| A dead link has ended a generation, or a step is overdue | All pairs of the job | A greedy vertex cover of the dead links is left out |
| A host is left out | Up to eight of its dead links, continually | It is offered again when they work |

## Options

| Option | Verdict |
|---|---|
| Open the next generation's links beside the running one, then switch | It proves only the links of one placement, and only if the data path lists them in advance. Leaving a host out changes the placement, so it takes several rounds. Not built. |
| Probe all pairs before every start | A job that is not running has nothing to protect, and on some networks opening many paths at once is itself slow ([real-machines.md](../step/real-machines.md)). Not built. |
| Probe each host once, when it joins the pool | The proof goes stale while the host is idle, and a new leader would have to probe every pair. Not built. |
| After a failure, probe only from the two ends that were reported | It misses dead links elsewhere. Two machines of eight hosts each have 64 links between them, and this finds 15. Not built. |
| **Probe on the three occasions above** | Built. It knows nothing of which pairs a job uses. |

**Which end to leave out.** When eight returning hosts cannot reach two others, the smallest cover is the two. We leave out
the eight all the same, since the two are known to work and removing them would restart the job. The exception is a result that would leave out
more than a quarter of the hosts, even with a 10 s timeout in place of 3 s. Then one member that takes no new connections is the likelier cause.
After a failure in mid-job there is no such history, and the hosts with the most dead links go.

**Cost.** Probing 1,000 peers took 1.2 s and 0.23 CPU-seconds for both ends together, over loopback without encryption. That is
each host's share when all pairs of 1,000 hosts are probed. The leader sends each host one list, as it does to start a generation.
All pairs at that size have not been run.

## Results

`bench/pool/dead_links.py` runs 72 host processes, each in its own network namespace, and holds each fault for 180 s (150 s in the last run).
The machine was so busy with other work that the median step varied from 0.2 to 1.3 s.

| Longest waits for a saved step | `ea8e7e9`, one run | Now, two runs |
|---|---|---|
| Eight hosts return, unable to reach two others | 20.3 s and 18.0 s; the two healthy hosts were left out | 1.4 s and 2.2 s; the eight were left out |
| One link dies in mid-job | 8.7 s | 11.7 s and 10.5 s |

So **a single dead link costs about 3 s more than it did,** which is the time taken to look for others. In that run of `ea8e7e9` the host
came back at a rank that did not need the link. In the simulator (`crates/chaos/tests/stalls.rs`, 16 hosts):

| Waits of over 5 s | `ea8e7e9` | Now |
|---|---|---|
| Three hosts return unable to reach two others; the next 90 s | 14.0 and 25.0 s | none |
| Six links die at once; the next 120 s | 14.1, 16.9, 8.6, 8.8 and 11.3 s | 10.5 s |

Three more runs were made after the training step had been rewritten (records (`dead-links.jsonl`)). The 32 cores were shared with compilers, at a load of 110 to 180,
so the median step took 0.6 to 1.4 s.

| Longest wait for a saved step | Run 1 | Run 2 | Run 3 | Limit |
|---|---|---|---|---|
| Eight hosts return, unable to reach two others | 1.1 s | 1.6 s | 1.8 s | 5 s |
| One link dies in mid-job | 10.0 s | 12.7 s | 11.8 s | 15 s, once |
| The second longest after that link died | 1.5 s | 2.0 s | 1.9 s | 5 s |

## What the first version missed

- **A link that died while idle.** Hosts give a peer that they have not talked to lately 6 s, and 6 s more for every 64 hosts, so a job
  of 80 lost 18.5 s. The leader now also probes when a step is overdue, which brought that to 10.6 s. I had expected the hosts' own timeout to be
  enough, since I had thought only of links in use.
- **Restoring over a dead link.** When both holders of a shard were left out, a reader could try the one that it could not reach, and wait 6 s for each
  batch of chunks. The worst of 600 seeds took 23.7 s to its second step, and 17.2 s once such holders were tried last.
- **A race that was there before.** The change of timing made seed 24,747 fail: a rack was destroyed 1.9 s after the other rack had come back, while repair
  was still copying a kept step to it. Repair had waited 0.7 s first, a pause meant for hosts that have just crashed. After an arrival it now waits
  0.1 s. The window is shorter, and no repair can close it.

## A host that loses packets

The audit dropped 20% of the packets that were sent to one host of five, and in about one run of five the job stalled for over 30 s. Such a host passes most probes and fails one link at a time. Each
link looked like a lone one, so its healthy end was left out each time, and the lossy host stayed. Both ends now remember a failed link, and the end whose link
with another host has failed goes first.

| Loss | Runs of 100 s | Longest wait in each | Runs in which the host was left out |
|---|---|---|---|
| 20% | 6 | 13.7 to 23.8 s | None; no second link failed |
| 24 to 28% | 6 | 16.6 to 24.5 s, and **38.0 s** once | Three |

The machine had a load of about 100. **This does not fully keep the 30 s.** The first failure may still be blamed on the healthy end, and a host whose links are slow but never fail stays in the job, which then takes
about 10 s for a step. Finding it would need a measure of each link's speed or retransmissions, which we do not have.

**Keeping it out.** Blaming the right end was not enough, since the host passes the next probe, returned after 20 s, and was forgiven after 20 s of slow steps. So
[`culprits.rs`](../../../crates/coordinator/src/state/health/links/culprits.rs) now calls a host a *suspect* if its link with another peer has failed before, and no 15 minutes have passed without a failure.
That is longer than the longest backoff. A suspect stays out for 60 s, doubling up to 10 minutes, and saved steps do not reset this. Restores read from it last, and its peers' records are cleared of it.
My first version gave each remembered link its own age. A unit test showed that a suspect then lost its record during its longest backoffs, so the whole record now ages from the last failure.

Ten runs of `audit/lossy_host.py` were made before that last correction, which a run of 100 s cannot reach. The load was 40 to 130.

| Loss | Longest wait in each run | Links that failed in each run |
|---|---|---|
| 20% | 11.6, 21.6, 15.1 and 17.0 s | 0, 0, 2 and 1 |
| 22% | 10.8 and 10.6 s | 1 and 0 |
| 25% | **39.8**, 25.9 and 17.5 s | 2, 0 and 2 |
| 30% | 29.0 s | 2 |

No run had a third failed link. In the run that missed, the second failure did leave the lossy host out. But that generation had lasted 44 s and saved two steps before a link was silent for long
enough to fail. No rule about blame can shorten such a wait, and neither would leaving out both ends of the first link, since they would return. Ending a generation whose step is merely slow
would, but it would also end steps that are slow for good reasons, so it was not built.

## Limits

- A probe is a handshake. A link that passes small packets and drops large ones is found only in use, and then its two ends take turns at being left out, as before.
- A host that is left out is idle, even if another job would not need its dead links.
- A new leader does not inherit the dead links. A running job is safe, since hosts are probed before they join it, but a job that starts may meet one, once.

`bench/records/dead-links.jsonl` has since been deleted. Commit `4a595146` still has it.
