# AR2, AR8, UP1, OR21: fitting a job to a pool mixed up its paths and forgot its racks

**How it showed.** An independent tester of the archive, a model, got one evaluation set's path for another (AR2), and could not restore a job with `save.min_racks` into a small pool (AR8).

**Cause.** Paths were paired by position, and only `save.copies` was lowered.

**Fix.** The racks are lowered with the copies. Keys are matched by name, and taken back only if they are still as the restore left them.

**Test.** `a_job_is_fitted_to_a_small_pool_and_archived_there_with_only_its_owners_changes`. It fails on the program before the fix.

**Cost.** None.
