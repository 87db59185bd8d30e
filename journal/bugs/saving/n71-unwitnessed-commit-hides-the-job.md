# N71: a job had no status if the disks filled during its commit

**How it showed.** `a_full_pool_can_be_read_after_a_pause_was_refused` failed on some random streams. The disks had filled between a step's manifest and its commit file.

**Cause.** This came with [witnessed records](../../decisions/store/witnessed-records.md). The step was in the store and could not be witnessed, and clients were shown the last witnessed record only while an order waited.

**Fix.** They are shown that record for a commit too, and exports and forks read its step. The repairer keeps that step's files meanwhile.

**Test.** `a_pool_that_fills_during_a_commit_shows_the_step_before` in `crates/chaos/tests/witnessed.rs`.

**Cost.** None.

**Attacked.** It held with a gradient log, and with a refused pause, a dead host and a lost store while the disks stayed full.
