# N995, N996, N998: repairs that could not succeed kept the repairer from making missing copies

**How it showed.** An independent tester found these on real processes. In each, files stayed at one copy for good beside idle hosts, and the loss of a second disk then cost kept steps.

- **N995.** Two racks could not reach each other, and a host died. Eight of its files were copied again, and no more.
- **N996.** One disk failed its syncs. About 850 of its 2,367 files were copied again.
- **N998.** One host reached no other. While its files lacked copies, no larger job was repaired.

**Cause.** Only a file with too few copies counted as a failed repair. One that had got its second copy in the same rack, or that still had a damaged copy besides, kept its place at the front of the queue.
Those were tried in every pass, and used up its time. Besides, a failure was remembered for one pass only, and each file waited anew for a target that had just timed out.

**Fix.** The files of holders that have just failed to give one its copies come last. Of the others, those that lack a copy come first, and among equals the file that was tried longest ago. A target that has timed out for some sources, or failed to replace its damaged copy, is a last resort for those sources
for ten times as long as the attempt took, and between 5 and 60 s. So is a rack with two such targets, while a file lacks a copy.

**Tests.** `missing_copies_are_made_within_a_rack_that_cannot_reach_the_other`, `attempts_to_mend_a_disk_that_cannot_sync_hold_up_no_missing_copy` and `files_that_cannot_be_sent_hold_up_no_other_jobs_copies`.

**Cost.** After a cut between racks has healed, the copies that were made within one rack can wait up to a minute longer for their move to another.
