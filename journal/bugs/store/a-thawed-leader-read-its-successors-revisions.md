# A thawed leader read its successor's revisions, and so missed that it had one

**Seen.** Seed 57 of `jobs_that_keep_a_gradient_log_pass` broke `NeverGoesBack`, once longer messages had shifted its timing. A leader was frozen, another showed step 24,
and the store was rolled back. The first leader then told a client, who had asked just as it thawed, that the newest step was 23.

**Cause.** After a lapse, an answer waits until the hosts show that no other term has written a revision. A revision counts as another's only while this term has not read it.
A repair pass listed the disks first, and read the successor's revisions to find that the store had gone back. The lapse was then cleared, and the old view was confirmed.

**Fix.** No revision is read while a lapse has not been cleared. That seed's leader now ends its term.

**Also seen** in seed 46 of the same test on `67ca4c03`, which showed step 10 after step 12. No disk had gone back, so the scene lies inside the fault model.

**Why it was rare.** The pass must list the returning hosts before the first renewal of the lease succeeds, and the request must last until both have happened.
No revision may be waiting to be published either, since that holds the lock which the pass needs. A directed scene with a running job passed without the fix in all of ten timings, probably for that reason.

**Test.** `a_woken_leader_that_reads_its_successors_revisions_before_it_renews_its_lease_confirms_no_old_view` pauses the job and holds the renewal back. Without the fix, it shows a cancelled job as paused.
A leader whose lease has not lapsed had [a fault of the same kind](a-view-from-before-a-loss-was-found.md).
