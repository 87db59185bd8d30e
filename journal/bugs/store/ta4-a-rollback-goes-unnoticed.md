# TA4. `Trimtab-Revision` misses a rollback of the whole pool (open)

**Found by** an independent tester, a model.

**How it showed.** All folders were put back, and a request with a later revision in that header got 200 (3 of 3).

**Cause.** The server only compares numbers. The restored pool goes on from its old number, and overtakes the lost ones with a few orders or restarts.

**What a fix needs.** The header must tell one history from another. It could be the time of a revision, with the gaps between recent terms kept in the register, so that a value inside a gap gets 409. That was not tried, for lack of time.

**Test.** `a_revision_from_after_a_snapshot_is_refused_however_many_follow_its_restore` is expected to fail.
