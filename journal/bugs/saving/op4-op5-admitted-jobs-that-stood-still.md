# OP4, OP5. An admitted job stood still while it was archived, or at its last step

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** On the least disks that admitted it, a job with `save.snapshot_every = 2` trained 30 of 31 steps and stood for good. On disks a quarter larger than asked for, another stood for as long as the archive copied it.

**Cause.** The estimate for the fullest host had no margin. It took snapshots to be spread evenly over the saves, although a hash draws their turns, and it had no room for a pinned step. Every repair pass pins one for a moment, and the archive pins two for as long as it copies.

**Fix.** Admission and the scheduler ask for uneven turns if there is a log, or else for one more step, and in a pool with an archive for its two steps. A job may use a disk's reserve for all that. [The decision](../../decisions/scheduling/what-a-job-takes-of-the-disks.md) has the measurements and the other options.

**Tests.** `a_job_ends_on_the_least_disks_that_admit_it_and_its_room_is_free_once_it_is_deleted` and `a_job_goes_on_beside_a_reader_in_the_room_that_a_pool_with_an_archive_asks_for`.

**Cost and limits.** The published shapes need 4% to 26% more disk, and about half as much again with an archive. OP4's job is now refused on the disks that a pool without an archive asks for, and never stalls on the least that it is asked for with one. A job that was admitted earlier, or whose disks others fill later, can still wait for a copy to end. So can one that is exported while it runs, in a pool without an archive.

**A first form was too small.** With other draws the second test filled a disk at step 26. A repair pass pins two steps, and we had counted one. That matters if a job saves faster than a pass lists, as this one does every 60 ms.
Without a log, a pool with an archive now asks for that step too, which is a sixth more. We inferred this cause from the sizes. A pool without an archive still counts one step, so such a job can lose a generation there on the least disks.
