# Noticing an old store

**Partly gone.** [Witnessed records](witnessed-records.md) have replaced the rules for running jobs that are described here.

**The problem.** Only the hosts that held a job could show that the store had forgotten something of it. With those away, an old store
looked current: `status` went back, and a paused or cancelled job ran again. Users were in the store alone, so an old one revived revoked
tokens and an empty one lost them all. The fault tests kept "the store forgets" apart from "hosts are away".

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A new leader waits for all hosts but one | Safe whenever copies are, but two dead hosts of a thousand would stop the pool at its next change of leader. |
| A mark of the store's revision, sent with heartbeats | It lags, so an order could be confirmed and known to nobody. On disk it costs every host an `fsync` for each step of any job. |
| Nine chosen witnesses | A fixed cost, but a lost store has lost their names, and losing 30% of the hosts takes five of nine one time in ten. |
| Confirm nothing without most hosts | Closes the gap wholly, and stops every job when one rack of two fails. |
| **A register on all hosts, written when anything but a running job's step changes** | Nothing for each step. One small file for each host, for each order or epoch. |

An *edition* of the register lists the hosts, the users, where each running job's manifests go, and one hash of all other jobs. It is swapped
into the store, and then written to every present host. An order is confirmed, and an epoch's first step committed, once most have it; the
hosts load and compute meanwhile. Servers remember the newest edition too.

A new leader hears half the hosts. If none has a later edition, the jobs at rest are current, and a running job is once a host that keeps its
manifests has spoken. If one has, the leader rebuilds from the disks until the hash matches, or at most one host is absent or empty. The hash is what
lets it go on while hosts that held nothing are away. `drain --forget` is the override: nobody waits for a forgotten host. No edition can be written
without a quorum, so until then the store's list of hosts remembers whom to forget; a new leader once took them back from the old edition.
The list notes the newest edition at the time, lest an old copy of it forget again a host that has since come back.

Tokens are only ever added and revoked, so any two editions merge, and a revocation wins.

## What remains impossible

A leader is deceived only if **every server and host that it hears has missed all that the store lost, and those hosts are at least half** of
the hosts that the old store lists, as present or at all. For that, half the hosts must have been away together while the rest carried on, the store must
go back to before they left, and the two halves must change places. What the leader then sees is exactly what it would see had the other half
simply died. So no rule avoids this and also carries on without half the hosts, and we chose to carry on. When a host that knows better returns,
its cards, later steps and revocations are taken up; steps that were computed twice meanwhile have the same bits and another `saved_at`.

Three smaller cases are as blind:

- An old *disk* counts as a host that missed everything. An empty one has no vote. A disk that goes back within a generation looks whole, which has [its own section](#an-old-disk-as-well).
- An empty store names no hosts, so a leader that hears only empty disks sees a new pool. `--expect-hosts` keeps it from denying jobs.
- What is confirmed while no host can write is in the store alone.

**The price.** A leader that takes over with more than half the hosts away now waits, though its store is almost surely current. And while the
hosts with a running job's manifests are away from a new leader, that job has no status: its step would be only a lower bound. At first `queue` then
answered nobody. It now lists the job as `unconfirmed`, with no step at all, since a zero or a bound would be read as a step.

## An old disk as well

**The problem.** A step's manifest is on two hosts. Suppose that one is away, that the other's disk goes back to an earlier step of the same generation, and that the store forgets too.
The audit was shown step 8 after step 9. The first fix withheld the job's status until it had computed that step again, but only in the leader's memory, only while the job should run, and only if a third
host had a shard of the step. Nine scripted tests in [`old_store.rs`](../../../crates/chaos/tests/old_store.rs) each failed before its fix: a client was shown an earlier step, or a record or a drop log was lost.

| Option | Verdict |
|---|---|
| After a loss, wait for every holder of the manifests | It would lose nothing, but the loss of the store and of one host would stop a job for good. The fault tests allow 30 s. |
| A third copy of each manifest, with its records and drop log | It costs every step of every job, for three faults within one step. `save.copies = 3` already does that for those who want it. Not built. |
| **Two disks must answer, and a step that was begun is in doubt** | Nothing for each step. The register names the job's other hosts. |

- **After a known loss, one disk never answers for an absent holder.** Two hosts must be heard that get a file of every step. So a job on two hosts waits for the absent one, or for `drain --forget`.
  A loss is known from a later revision, or from a file that proves a step which the store lacks.
- **If a holder is absent, a step that any disk has begun is in doubt.** The job trains, has no status until it has saved that step, and makes `pause` and `cancel` wait as long. This holds for every new leader, since
  a store that goes back by one step leaves no trace. The doubt also ends if the holder returns without the manifest, or is forgotten.
- **A step in doubt is given up only if the one before is whole.** A commit lets the hosts remove the drop logs that the step has merged into its own. The audit lost such a log for good, when the job went back
  and removed the merged file too. If one is missing, the job now waits for the holder, or for `drain --forget`, which accepts that loss.
- **After a known loss, the absent holder gets the leader's first 15 s to return** before that step is computed again. That is half of the 30 s in which the job must go on. Counting from the end of the rebuild instead
  broke those 30 s in one seed of 995.
- **The register keeps the loss and the doubt,** so they outlive the leader, and the generation that removes the step's files.
- **A step that cannot be adopted yet blocks its job.** When full disks kept the newest manifest from getting its second copy, the leader had shown the step before, and removed the newer one's files.

**A wrong guess:** "every host of a job writes a file in every step". With a gradient log, a host that has just joined owns chunks whose logs lie elsewhere. In a pool of three, more than half
of 200 seeds then waited for a dead host. If no third host would have a file, one chunk's log now moves at once.

**The price.** After the leader and a holder die together, the job has no status until its next step, and for longer if it cannot run without that host. If the store is lost too, it takes about 12 s more, and a job on two hosts waits for an operator.

With these rules 2,000 seeds passed, of which 400 were harsh and 1,100 had a gradient log. So did 995 whose only fault was the loss of the store and a host. In the worst of those, two more steps took 26 s.

**What remains.** A client can be shown an earlier step of a running job only in these cases, besides those above:

1. An operator has forgotten the host that had the later one.
2. The store has gone back, a holder is away, and *every* other host that is heard and got the job's files has an old disk. If the loss is known, that takes at least two old disks.
   If nothing shows it, one is enough when no other is heard, as for a job on two hosts. That is what a leader sees when the last one died together with a host, so waiting would stop every such job.

A step in doubt that was in fact saved is computed again, unless its holder returns first. It has the same bits, and another `saved_at`. **The wait narrows this case and does not close it.** It was added
after the audit, whose holder is away for 12 s, had found such a record. Only a write to a third disk, before each step is shown, could close it. With three copies the step is adopted instead.

## What the simulator found

With the two faults overlapping freely, and a new one that kills exactly the hosts that hold a pause, 10 of 4,600 seeds failed. We read six
of them, and each was the impossible case. The nemesis now leaves out just that case, judged by the editions on the disks and never on a
whole cluster, and the other four pass with that.

**A wrong guess:** "only a *new* leader can be deceived". In harsh seed 1,000,551 a leader was frozen, another led, and the store went back to
the first one's lease. It woke, found its lease intact, and showed step 19 after step 22. A leader whose lease has stood still for 4 s by its own
clock now answers only once half the hosts show that no other term has written an edition. Ending its term instead would have been simpler,
but would end every epoch each time the server is starved. The first fix was not enough (seeds 1,000,069 and 1,000,814): the woken leader wrote an
edition with no host present, and half of none agreed with it.

**Another:** "one absent host hides nothing". It does if the other copy was just wiped (seed 1,975) or is damaged (1,479). A host that is found
empty now counts as a second absentee, and the name of a card that cannot be read keeps its job in doubt.

**And a third time** (seed 116, once the list of faults had grown). A wiped host that has been sent an edition since looks whole. With the other copy's
host dead and the store lost, a job at step 6 began again from 0. The hash of the jobs at rest did not match, but one absentee was excused. A hash
that differs now keeps the leader waiting for any absent host. The price is a needless wait if the store is lost between a card and its edition, with a host down.

**Seed 4,097 lost a job.** It was submitted while one host of three was up, so it was in the store and on that one disk. A second host came,
but the keeper had not yet run when the first disk was destroyed, and then its survey waited for that dead host until the store was lost too.
Making a submission wait for its copies would refuse jobs to a pool that is short of hosts. Instead a card that lacks copies is now written the
moment that a host joins. Until one does, the store and that disk are its two copies.

**Seed 7,172** was the two halves changing places, with one difference: the leader could see that the store had gone back, though not how
far. After a known loss it now needs more than half the hosts. At first that also made it wait for hosts that had been drained and
stopped, which a test caught; editions now name those.

**Seed 2,137** was the same with failing disks: a pause reached two of the four present hosts, those two were killed, and a fifth that had been away
made up the majority. After a known loss, more than half of the edition's *own* hosts must now be heard. That narrows the blind case and does not close it.

**Seed 19,722** was one failure in 20,000. The store was lost, and the leader had copied a job's submission from the disks, at step 0, but had
written neither the register nor the list of hosts. The store later went back to that moment while every host was away. The next leader saw no
register and no hosts, took the pool for a new one, and showed step 0 after step 10 until the hosts returned. Waiting for any one host was not enough, because the
first to return had never been sent an edition. The list of hosts is now stored before a job is taken from the disks, and a leader whose store has a job and
no register waits for a host that has an edition, or else for all. The price is that wait if a pool's first leader dies between its first submission and its first edition.

**Seed 1,000,156, with a gradient log,** showed step 14 after step 16. A job ran on two hosts. One's disk went back to before that generation, the other froze, and the store was
lost. The old disk had a manifest, so its answer counted, although it lacked the edition that announced the generation. After a known loss, such a holder no longer answers for an
absent one, and the register remembers that, since the next edition makes the disk look whole. The price is a needless wait if the store is lost just as a generation begins, with a holder down.

**Seed 3,492, with a gradient log,** lost records. A leader was frozen, the next committed step 9 and removed the records that it replaced, and the store went back to the first one's
lease. That leader answered nobody until its lapse was cleared, but it did form a generation. A full disk kept it from adopting step 9, so it removed that step's files as unsaved. It now forms no
generation and removes nothing until the hosts have cleared the lapse.

**Seed 1,002,162** showed step 3 after step 5, and lost records. It began as seed 3,492 did, but the woken leader was asked to pause the job. It confirmed nothing, yet its swap succeeded, and raised the generation
of a record at step 3. The next leader therefore took step 5 for the abandoned work of an earlier generation. A leader now changes no job's record until the hosts have cleared its lapse. A leader that freezes between
that check and its swap could still do this, if the store goes back to that very moment. Adopting any step that the register lists, whatever the record's generation, would cover that, and is not built.

**Seed 1,006,060** stalled for good with every file present. The store was lost while the only host with a finished file of generation 15 was away, so the numbers began again at 12. That host returned with its shard of step 10,
and the store was lost again. The shard's higher number made it seem that step 12, of generation 13, had been given up. No generation starts before a committed step, so a file now gives up nothing if a lower generation has proved
a later commit than it does. One case remains, which no seed has shown: the leftover is of the newest saved step itself, and no file of the next exists yet. That step would be computed again. Keeping the generation's number
in the register would narrow this, and is not built.

**Seed 1,000,958** lost a step's drop log. A pause stopped a job at step 17, with step 18 durable but not committed. The store went back while both hosts with the pause were away, so the leader adopted
step 18. It showed that to nobody, since it knew that it was behind, but it removed the segment that step 18 had merged. Then the store was lost, the record was rebuilt from the pause at step 17, and step 18 was
removed as unsaved. The repairer now removes nothing of a job whose saved step no later file proves, while its record is not known to be current or is past its stop marker. One case remains, found by reading and
in no seed: if the pause turns up after the adoption, the job is shown as paused at step 18, and a second loss of the store takes it back to step 17, which is whole, with a status that says so.
