# A thawed leader read its successor's revisions, and so missed that it had one

**Seen.** Seed 57 of `jobs_that_keep_a_gradient_log_pass` broke `NeverGoesBack`, once longer messages had shifted its timing. A leader was frozen, another showed step 24,
and the store was rolled back. The first leader then told a client, who had asked just as it thawed, that the newest step was 23.

**Cause.** After a lapse, an answer waits until the hosts show that no other term has written a revision. A revision counts as another's only while this term has not read it.
A repair pass listed the disks first, and read the successor's revisions to find that the store had gone back. The lapse was then cleared, and the old view was confirmed.

**Fix.** No revision is read while a lapse has not been cleared. That seed's leader now ends its term. The seed shows the race only with those messages' lengths, so the bug has no lasting test yet.
