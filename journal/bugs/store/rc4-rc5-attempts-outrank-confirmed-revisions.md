# RC4, RC5, TA7 to TA9. Revisions that one disk took outranked confirmed ones

**Found by** two independent testers of the record of requests, both models.

**How it showed.** Two disks of three were full, and the server restarted a few times. Then the store was lost and the third host was away. When it returned, a job that was done at step 600 went back to step 300 (RC5), and a confirmed `user set` was undone (RC4).
A restarted server also showed a reservation and a revocation that had got 503, which later went back (TA9). Yet it listed no users beside one host of two (TA8), and called a confirmed deletion unconfirmed (TA7).

**Cause.** Every term added to the revisions' number, and took its store's revision for confirmed.

**Fix.** [Ballots, as in Paxos](../../decisions/store/ballots.md). A term shows only what a confirmed revision has.

**Tests.** `ballot/model.rs`, `a_fence_that_one_disk_took_takes_no_later_step_back`, `revisions_that_one_disk_took_undo_no_later_limit` and `no_answer_goes_back_after_full_disks_restarts_and_a_lost_store`.

**Cost.** One more revision for each term.
