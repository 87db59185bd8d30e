# A new leader adopts the running generation

**The problem.** A host gave up its generation with its connection to the leader. `bench/pool/churn.py` showed the cost: with the leader killed every three steps, a job kept 47% of
its goodput, although no host had failed. The leader does nothing in a step but commit it, and an election is shorter than a step.

**The rule** is in [the architecture](../../../docs/internals/recovery.md#a-new-leader).

**The result.** With `leader:3` on four hosts and steps of 5.5 s, three seeds kept 90%, 92% and 103% of a clean run's goodput, with its digests. All stayed in their first generation through four
kills. The runs were only twelve steps long and shared a machine, so the figures are noisy. The earlier program kept 67% with the first seed.

## Who describes the generation

Only the last was built.

| Option | Verdict |
|---|---|
| The old leader stores the plan | It grows with the hosts, and still does not show that they are running it. |
| The hosts are given a new number and go on, so that the new leader can fence as usual | Every file's name has its generation, so the step that is being saved would be lost. |
| **Each host reports its rank, the mesh and its holders** | The report has a fixed size. The register has the mesh's id, because a store that goes back may use a number twice. |

The host's own process keeps the reports that have had no answer, so neither the saver nor either engine had to change.

## Why no fence is needed

A leader fences a step that it passes over, since another term may have committed that step in a store that has forgotten it. An adopted generation has one manifest for each step, and the
new leader commits that one. If it ends before that, the job is fenced as before.

Three things did not follow from the first design.

- **The record may have the step already.** The old leader may have died after its swap, or the new one may have found the manifest on the disks. The step is then swapped for itself, which also
  gives it to the witnesses. An acknowledgement without a swap would have let a deposed leader release rank 0.
- **Nobody watched the holders.** Under one leader, a holder that restarts ends the generation. Between two, it can come back empty unnoticed. So the first commit lists the disks.
- **A fault may have been reported to nobody.** A wrong result must still quarantine its host, so faults are repeated too. A lost link is not, since it may have healed, and its ends would be blamed in vain.

A change of leader is listed among a job's recoveries only if a step had to wait for it. That step has the time at which it was prepared, so the recovery goes with the next one.

**A planted bug went unnoticed.** A commit without fencing used to show within 300 seeds, when a deposed leader overwrote its successor's generation. Now both have the same generation, and neither those seeds
nor 300 with only frozen leaders caught it. A script now lets a pause of the old leader reach the store just after the new one has read the record, which catches it every time.

## Hosts that were set aside

| Option | Verdict |
|---|---|
| The leader tells each host, which tells the next leader | A slow host that restarts would be clean. Not built. |
| **The schedule's record has them** | Built. It is written as soon as a slow host is left out. The next leader tests that host from the start, so it stays out up to 27 s longer. |

A spot host's drain is an order that was confirmed, so it is in the register. A notice is the host's own, and it repeats that.
