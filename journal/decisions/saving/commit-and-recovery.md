# Commit and recovery

**The problem.** A step may be shown only when all of it is on two hosts; any process, link or disk may fail at any
moment; and the end must be the bits of a run in which nothing did. The design gave the outline: shards on two
disks, then one compare-and-swap, and a new epoch on any doubt. It left open who swaps, how copies are found, how
history is kept, and how a lost store is noticed. Figures are under "What it costs"; where an option has none, it
was rejected by argument and not built.

## Who commits

| Option | For | Against |
|---|---|---|
| Every host acknowledges to the server | simplest | 1,000 messages a step into one process |
| Rank 0 swaps the record itself | one hop fewer | every host needs the store's credentials and a client; the embedded store lives in a server |
| **Acknowledgements climb a tree to rank 0; the server swaps** | the server hears one message a step at any size; only servers touch the store | rank 0 does a little more than the others |

Heartbeats do still go to the leader, two a second from each host. They are 20 bytes and need no answer, and a tree
would turn one lost host into a lost subtree.

## How copies are found

The first sketch listed each shard's hosts in the manifest. Then every repair is a second kind of commit, which
races with the first, and a disk that was wiped still "has" its files until somebody edits the list.

So files are immutable and named by their hash, a manifest says only *what*, and *where* is asked of the disks
each time. Repair is then a plain copy that needs no agreement, and an old, copied or empty disk is simply a disk
with other files on it. The price is one round of requests to all hosts for each epoch, and every ten seconds.

Surplus copies are never removed. Two leaders that each removed a different "third" copy would leave one.

## How a lost store is noticed

| Option | Verdict |
|---|---|
| Each host writes down the newest commit that it saw (the design's proposal) | One more fsync a step, and it misses the case that matters most: the store is lost after a client saw step n and before any host did. |
| Announce a step only after two hosts have written that down | Closes the gap, but the store then holds steps that may not be shown, and every reader must know which. |
| **Write no file of step n before hearing that n − 1 is committed** | Every file is then a receipt, at no cost. |

The last step is the one that no receipt covers. Its manifest exists before the swap, so recovery *adopts* a
complete manifest that no later epoch has given up. Here rule 1 pays for itself: adopting a step that was never
committed is harmless, because computing it again would give the same bits. Rebuilding a store is therefore not a
command or a mode. It is what every epoch does first, so it is exercised all the time.

## History

Records and ledgers must be copied, scrubbed and repaired like shards, with a file count that stays flat over
100,000 steps. A file for each step fails the count. An appended log needs its own truncation, its own repair and
its own idea of a torn tail. Instead each step writes one immutable segment, which absorbs its newest neighbours as
the digits of a binary counter carry, up to 8 MiB. An entry is rewritten about log2(8 MiB / its size) times, and
there is one kind of file to look after.

## Who is left out

A crash is seen at once, as a closed connection, and silence after 4 s. A cut between two healthy hosts is seen
only by them, so they report it, and the coordinator leaves out a greedy cover of the bad links. All such verdicts
are about speed alone: they double each time, they are forgiven by saved steps, and a doubted host is still used if
the job would otherwise stall.

## What it costs

| | |
|---|---|
| A killed host, to the next saved step: tide-8, tide-32 (medians of 20) | 0.9 s, 2.0 s |
| A frozen host, tide-8 | 4.7 s |
| A destroyed machine of 128 | 8.5 s |
| A destroyed machine of 300 | 31 s or more; see [real-machines.md](../step/real-machines.md) |
| The leading server on 300 machines | 3% of a core, 94 MB |

## Wrong guesses

- **"Adopting an uncommitted step is harmless."** For the bits, yes. But the audit paused a job at step 16, lost the
  store, and found it paused at 17. A stopped job's card now says where it stopped.
- **"A leader that has waited three seconds for hosts may answer."** With an old store and every host down, it showed
  step 8 of a job that had reached 23. It now says nothing of a job until a disk that could know better has been heard. Which disks those are is in [an-old-store.md](../store/an-old-store.md).
- **Neighbours as partners.** The first copysets paired h0 with h1. Cutting off four of sixteen machines then took
  both copies of a manifest, and the job stalled for the 14 s of the partition: right, but needless. Partners are now
  half the job apart, so cutting off any run of neighbours leaves a copy of everything.
- **`/etc/machine-id` as the failure domain.** Cloned machines share it: 128 of them were one domain. It is the
  host name.
- **"A heartbeat from its own thread cannot be starved."** With 1,000 hosts on 32 cores it was, and no step was
  ever saved. The silence that a host is allowed is now a setting, which crowded local clusters raise.
- **"If the newest manifest cannot be made whole, take the one before."** The simulator showed that a client may
  already have seen the newer step. See [fault-testing.md](../project/fault-testing.md).
- **"A job's id is unique for ever."** Only while the store remembers it. With the record and the cards gone, as
  after a restore from the archive that is cut short, a different job under the same id adopted the old one's last
  step and reported itself done. Refusing the id at submission would miss disks that return later, and would refuse
  the same job too. So each manifest names its job's fingerprint, and a stranger stalls and says why.
- **"A host is drained when no wanted file is short of copies."** With a manifest's holders away its shards are not
  known to be wanted, and a host that held them was declared free to go. Copying them blindly would blur the evidence
  that a rebuild reads, so the host now stays draining.
  So does a host with files of an unknown job, while that job may yet turn up.
- **"Files with no record and no card are garbage."** They may be all that is left of a job whose store and cards were lost, and
  submitting it again takes them up. No waiting period makes it safe to remove them. The one harmless source is a restore from the
  archive that was cut short, so a restore now first puts its id in the register, and only those ids are swept.
- **"A hash of the job file names the job."** It was a hash of the TOML with every default written out, so the first new key would have
  stranded every saved job. Leaving out all defaults would do the same when a default changed. Now the first version's keys always
  count and later ones only away from their defaults, and a test pins the fingerprint of a saved card.

## A disk that hangs

The audit froze one host's file system, and the job stood still for 43 s. A write was given 20 s and a second for each megabyte,
and clearing away its fragment was then given 20 s more. Shorter limits would have taken a slow disk with large shards for a dead one, for
ever. So a real disk is now judged by progress, a megabyte at a time, and is given up after 18 s without any. While that call
still hangs, other changes fail at once; reads are still tried, since the disk may hold a last copy.
