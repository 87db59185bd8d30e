# N120: a small disk in another rack ended a job's generation every few seconds, for good

**How it showed.** A job trained in one rack, and the only host of a second had a disk of 8 MiB, for steps of 2.4 MiB. Every 3 to 5 s the job
began a generation that saved to that disk, filled it, and began another without it.

**Cause.** [D2's fix](d2-copies-in-one-rack.md) ends a generation once a spare holder in another rack has room. A disk that is too small for a job has room
again as soon as that job's files have left it.

**Fix.** A disk that has been full is worth ending a generation only after 30 s. That time doubles whenever it is full again, up to about an hour.

**Test.** `a_rack_with_too_small_a_disk_does_not_end_one_generation_after_another` counts 18 generations in a minute without the fix, and allows 4.
The case that first showed it holds on real processes.

**Cost.** Once such a disk really has room, the job may take that long to save to it again. Pausing and resuming the job ends the wait.
