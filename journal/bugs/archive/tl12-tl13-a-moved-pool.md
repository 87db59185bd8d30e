# TL12, TL13: the archive took a moved pool for another

**How it showed.** An independent tester of the operator's tools, a model, moved a pool's folder. A restored job then lacked the mark of a faulty host, and another lacked history that had been archived before the move.

**Cause.** An index named its pool by the id of its secret, which a move replaces.

**Fix.** A cluster remembers its first id, and gives it to its servers as `--archive-id`. A copy beside its original gets its own.

**Test.** `a_job_that_was_deleted_before_a_finding_is_marked_wherever_it_is_restored` and `history_that_was_archived_before_a_pool_was_moved_fills_a_later_gap`.

**Cost.** None. A pool that was moved under an earlier release stays two pools to its archive.
