# What a job takes of the disks

**Problem.** Admission, the scheduler and `user list` each counted a job's bytes in their own way. Testers found [eight ways](../../bugs/scheduling/cn2-cn6-cn9-ways-past-the-bounds-on-disk.md) in which they differed from each other or from the disks, and [admitted jobs stood still](../../bugs/saving/op4-op5-admitted-jobs-that-stood-still.md).

**Measured.** The folders of real hosts with ample disks were sampled every few milliseconds. The figures are multiples of the job's state with its two copies, and those of the fullest host are scaled to all hosts.

| Hosts | Saves between snapshots | Steps | Fullest host | Admitted before | Admitted now | All hosts | Counted for a cap |
|---|---|---|---|---|---|---|---|
| 4 | 2 | 31 | 2.80 | 2.77 | 3.14 | 2.74 | 6.18 |
| 2 | 2, with four large experts | 31 | 2.90 | 2.76 | 3.26 | 2.90 | 6.18 |
| 4 | 4, likewise | 30 | 2.61 | 2.62 | 3.26 | 2.61 | 5.74 |
| 4 | 8 | 60 | 2.69 | 2.71 | 2.91 | 2.68 | 5.99 |
| 3 | 8 | 61 | 4.02 | 4.06 | 4.27 | 2.68 | 5.99 |
| 3 | No log | 150, with one rollback step | 7.52 | 4.53 | 6.03 | 5.01 | 8.01 |
| 4 | No log | 250, with two | 6.02 | 4.08 | 4.08 | 6.01 | 9.02 |

These are one run each, and had no reader. So the old figure for a gradient log was the mean and not a bound. Without a log, a repair pass adds a step and rollback steps add up to three, though only where there is room.

**Chosen.** `JobBytes` gives one copy of what a job writes itself, and how much of that is still to come after a step. `footprint` shares the same steps out among hosts. There are two extents, because the two bounds promise different things.

- A cap holds at every moment, so it counts the peak, with a reader's steps and the rollback steps.
- The default bound counts what the job cannot do without. With the peak it would hold back for good a job that admission had just accepted.

**Other options.**

- *Hosts report their links.* That is exact, but changes every listing. A fork's links already have generation 0 in their names.
- *Count a content once in each family of forks,* as the testers proposed. Two forks with the same settings write equal files that are no links, so that leaves the hole open.
- *Link all equal files.* The count would be true, but one bad block would then reach unrelated jobs, and each write would have to check its twin.
- *Let the archive give way to a full disk.* Training would never wait, but such a job would never be archived either. Safety comes first, so the pool refuses it at the start.
- *Always count a reader's steps in admission.* ERNIE would then need about 37 GB on each of 64 disks, in place of under 24, also in a pool without an archive.

**What failed.** Adding a repair pass's step to the uneven turns took ERNIE past its 24 GB. With a log, that step matters only in the last save, where it costs a restart.
Charging the lists of kept steps at admission kept out every job with far more `steps` than it will run, as the simulator's are. Only a cap counts those.
