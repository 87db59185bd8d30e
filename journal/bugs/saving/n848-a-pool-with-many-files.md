# N848: with a quarter of a million files, repair stopped and the leader lost its hosts

**How it showed.** An independent tester of the core forked a job with many experts about thirty times, with no fault. From about 250,000 files on, a missing copy was never made again. The idle pool's leader also kept losing hosts and ending its term.

**Cause.** A pass has 1.5 s for copying. That time began before the files were sorted, and was then spent on walking those that needed nothing, so the later ones were never reached.
The pass also computed for seconds in the one task that renews the lease and hears the hosts.

**Fix.** Files that have all their copies are left out, and the time begins after the sorting. The repairer runs on a thread of its own.

**Tests.** `files_that_have_all_their_copies_never_leave_a_pass_unfinished` and `the_lease_is_renewed_while_the_repairer_computes`.

**Cost.** One more thread on the leader. A pass still takes time in proportion to the pool's files, so a loss is noticed that much later.
