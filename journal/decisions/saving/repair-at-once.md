# Repair at once, from all holders

**The problem.** On 16 machines, ocean-16 lost one host with its disk every 60 s, and got an empty one 20 s later. At `14289529` it saved no further step, needed 39 s to serve its
experts after the second loss, and had no copy of 221 chunks after the third.

Four things in the code explained that.

- Repair left a running job's state alone for about 50 s after a saved step, since the next save would replace the copies. A further fault kept that save from happening.
- It then made eight copies at a time for the whole pool, in the manifest's order, and stopped every 1.5 s to list all disks again.
- All of one holder's files went to the one next host.
- The new generation knew nothing of these copies, and sent the same chunks a second time.

## The roofline

A host of ocean-16 owns 2.5 GB, and keeps as much for its four partners. The newest step's logs add up to a third on average. So 5 to 6.8 GB must leave through **four** links, not the eight that we first assumed.
The new generation reads the lost host's own chunks through the same links, which is half as much again. These times are computed, for 200 MB/s.

| | After step 1 | With full logs |
|---|---|---|
| The newest step's copies alone | 6.3 s | 8.4 s |
| With the new generation's reads | 9.4 s | 12.7 s |
| If all copies went to one host | 25 s | 34 s |

Twice the partners would halve these times, and double the pairs of hosts whose loss is fatal. The 4 s that it takes to notice a silent host would not shrink, so that is no gain.

## What was built

Passes now only count copies and queue the missing ones. A copier works the queue off beside them, with eight files for each sender and 256 MiB for each receiver. A job's driver queues the newest step itself,
from the inventory that it takes anyway, so not even a pass is waited for. The files that share a chunk travel to one host, and the generation is told of those planned holders. It may count on them,
because an owner lists the disks before each save, and sends a snapshot if a log is incomplete.

The queue replaced three deadlines, the position at which whole forms were continued, and the rules by which failed files took turns.

## Who gets the links

| Option | Verdict |
|---|---|
| Leave it to TCP | A mesh has about as many connections as repair has, so repair would get half. That is still what happens when the lost host was in no generation. |
| Plan the generation only after repair, so that it loads from the new copies | Not built. An empty host needs 13 to 17 s to load through its one link, and the forward pass 6 to 9 s more. After 6 to 8 s of repair that can miss the 30 s. |
| **Load during repair, and hold the first step back** | Loading and repair overlap, and tokens wait. Only rank 0 is held, since all need its weights. The wait ends 14 s after the fault at the latest. |

The price is that loading does not use repair's copies, so a sender's link carries one and a half times the least that it could.

## Measurements

In the simulator, eight hosts have links of 500 kB/s and one partner each, and a step takes about 15 s (`crates/chaos/tests/repair.rs`). A lost host's 2.2 MB were back after 7.4 s. The link needs 4.5 s for them, and 6.7 s with
the new generation's reads. The old code had replaced none of 30 files after 7.6 s, and lost the job with the partner.
After a single loss it also sent 55 snapshots again.

`bench/pool/churn.py --hosts 8 --tokens 131072 --window 12 --gap-min 5 --scenarios clean:0:6 kill:1.5` ran on two cores of a very busy machine, with eight losses a run. The new build's coordinator and hosts were not optimised, and the old one's were.

| Seed | Before: the slowest repair | Goodput | Now: the slowest repair | Goodput |
|---|---|---|---|---|
| 1 | **The job was lost.** | | 4.6 s | 35% |
| 2 | 15.6 s | 67% | 2.5 s | 35% |
| 3 | 15.3 s | 62% | 3.0 s | 38% |

Every digest equalled the clean run's. On 16 hosts the job also outlived twelve losses that were 5.1 s apart or more, and each was repaired within 1.7 s. It saved no step of 9 s between them.

**Safety costs goodput here.** Copying takes the two cores that all hosts share, so experts served only about 3 s after a loss, and fewer steps fitted between two losses. The new build's steps also took a quarter longer, and the builds did not take turns.
Once a generation's first step was saved at once, seed 2 gave 42%.

## What we got wrong

- **The sender was taken for a slow host.** Repair fills its link, so round trips to it took 54 ms against 11 ms, and the job restarted without it just as the copies were done. A sender's link is now excused for as long as
  its repair has lasted, up to the 5 s over which round trips are averaged.
- **Order alone is no priority.** With few files, all began at once, and the step before the newest took half of the link. A sender now begins nothing else while it sends a newest step.
- **A drain now takes two passes,** one to queue and one to count. That showed that every pass waited 20 s for an old revision of the register on a disk whose reads hang. Passes now go on beside that read.
- The change of timing exposed an older fault. Of two hosts that were lost a millisecond apart, only the first counted as lost lately, so the second was not left out when it stopped again.

One weakness remains. Receivers get equal shares, whatever they hold already, and a new host fills only as steps are saved. While losses outrun saves, the older hosts therefore hold more and more. In one run the seventh loss took 456 MiB, and the first 172.

## Listing only changes

We meant hosts to push their changes to the leader. But a removal needs a fencing listing, and a drain or a verdict of loss needs a fresh one, so nearly every pass would have asked anyway. Instead the leader keeps each host's last listing, and asks for
the difference. The result is exactly a full listing, so no safety argument changed. The last listing of an absent host serves only to name it to the user. A folder of over 10,000 files is followed with inotify, and scanned once a minute.

With 100,000 files on each of two idle hosts, a host's open connections sent 10 kB in 90 s, against 23 MB before. Its processor time, which includes the scrubber, was 25 s against 33 s. That is one run of each.
**A pass still takes the leader and each host time in proportion to the number of files,** in memory. Skipping unchanged jobs would need the plan for moving history to be kept between passes too.

## One rack (N124)

No speed of repair saves a step whose only rack is destroyed before its bytes have left. `save.min_racks` lets a job stall instead of saving such a step. It is off by default, since a pool of one rack could run nothing with it,
and a pool of two would stand still whenever either is away.
