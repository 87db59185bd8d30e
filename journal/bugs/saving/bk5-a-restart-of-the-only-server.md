# BK5: a restart of the only server ended all hand-overs

**How it showed.** An independent tester of the fixes to hand-overs, a model, killed the only server 2 s into a hand-over and started it again. The leavers exited within 0.2 s, and the job was lost.

**Cause.** A host with a notice waited for a leader only while it reached some server. The same lost a job whose notice came during the restart. Copies under way also ended with their leader, so the next one sent them again from their first byte.

**Fix.** A host waits its 10 s whenever its disk has a file of a job, counted from the notice or from the loss of the leader, whichever is later. A receiver finishes a copy whose caller has gone.
A new hand-over asks the receivers what they are fetching, and orders the same routes, which join those copies.

**What failed.** At another timing, the new leader could not read the manifest within a second on the busy links. It then sent all older steps beside the newest, and kept beginning the read again.
It now reads from hosts with a notice last. Without a manifest the latest step goes first, and a read may take longer once copies are under way.

**Test.** `a_hand_over_outlasts_a_restart_of_the_only_server`, `a_notice_that_comes_while_the_only_server_restarts_is_used` and `a_new_leader_does_not_begin_half_sent_copies_again` in `crates/chaos/tests/departures.rs`. Each fails without the fix.

**Cost.** A host that is stopped after the last server takes 10 s to exit. A copy that is no longer wanted still runs to its end.
The wait could be the whole notice, but the manual promises at most 10 s, so a server that stays away longer still ends a hand-over.
