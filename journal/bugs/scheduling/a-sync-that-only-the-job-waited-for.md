# A job stayed on slow disks if only its own process was syncing

**Found by** the simulator, in about one seed of forty of `slow_most_disks_of_a_job`. The job saved no step for 30 to 40 s.

**Cause.** Disks that are slow alike are compared with idle ones by the time of a sync, and only the host's process reported that. If the job's process was the only one with a sync under way, its disk still showed the time of an earlier, quick one.

**Why now.** Its expected failure searched 690 seeds for one that shows it, and which ones do changes with any message. After this round's changes it had found none in twelve minutes of processor time, so it would soon have refused a correct commit.

**Fix.** The job's process reports the time of its syncs too, from protocol 18 on, and the leader takes the longer of the two.

**Tests.** `a_sync_counts_whichever_process_waits_for_it` forces the case. `a_job_leaves_slow_disks_in_time_although_only_its_own_process_waits_for_one` is a plain test now, with its two old seeds and twenty more in place of the search.
All 690 passed once after the fix. But the search just before it was ended early and had found nothing, so they do not prove that it was this fix which cured them.
