# E37. New hosts were shown before they had votes, and a minority gets 503

**Found by** the project's own notes, after an end-to-end test had killed the old hosts just after `cluster up`.

**How it showed.** A pool of two hosts was restarted with five. It showed all five, lost the first two, and then waited for them, although three were left.

**Cause.** An answer waited for the revisions that give a new host its vote only if that host had joined a leader that had taken over and had its quorum. In `cluster up` the new hosts often come earlier.

**Fix.** Every answer, and so `cluster up`, now also waits for the votes of hosts that joined before the quorum or during the leader's first revision.

**Test.** `hosts_that_join_before_a_leader_has_its_quorum_vote_as_soon_as_they_are_shown` and `hosts_that_join_during_a_leaders_first_revision_vote_as_soon_as_they_are_shown`.
`a_job_that_is_deleted_while_its_hosts_are_away_is_archived_when_they_return` no longer gives an order before its kills.

**Cost.** The first answer after such a restart waits for up to two revisions.

## The refusals that stay

A pool answers 503 without the larger of two racks, without its only undrained host, or while most disks can store no revision. A pool of two takes no replacement until the lost host is forgotten.

In the first two cases the absent hosts can confirm orders by themselves, which is what lets the pool outlive the smaller rack, and lets drained hosts be switched off. Take two histories. In one they have died. In the other they are cut off with a server,
have confirmed a revocation or a step, and the store on this side is an old copy. The hosts that are left see the same in both, so any answer that they give in the first is wrong in the second. Only an administrator can tell the two apart, and `drain --forget` is how.
The last host of two could likewise take a replacement while the other takes another. An order that full disks have not stored would be undone by the loss of the store.

`a_pool_answers_after_the_loss_of_the_larger_of_two_racks` and `drained_hosts_can_return_to_service_while_the_only_other_one_is_down` are expected to fail.
