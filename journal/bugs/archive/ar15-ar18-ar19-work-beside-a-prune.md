# AR15, AR18, AR19: a prune made restores and later prunes fail

**How it showed.** An independent tester of the archive, a model, saw a restore call a sound archive damaged (AR15), root's prune lock the servers out (AR18), and a writer bring back a pruned index (AR19).

**Cause.** The restore read a step to which no index led. The prune's folders were root's. The writer mended other indices' copies that were gone.

**Fix.** A restore takes the step before only if that is kept. The folders get their parent's owner and mode. Only copies that exist are mended.

**Test.** `the_folders_of_a_prune_get_the_mode_of_the_jobs`. It fails on the program before the fix. So does `a_kept_step_is_restored_without_the_files_that_a_prune_is_deleting`. The test of the writer is `a_writer_does_not_bring_back_the_index_that_a_prune_is_removing`.

**Cost.** A lost copy of another pool's index is not written again.
