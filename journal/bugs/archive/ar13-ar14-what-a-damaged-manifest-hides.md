# AR13, AR14: a damaged manifest hid intact history and kept steps

**How it showed.** An independent tester of the archive, a model, got none of 63 records with `--skip-damaged` (AR13), and a plain restore that silently lacked a kept step (AR14).

**Cause.** An earlier manifest names files that were merged before they were archived. Other indices that could not be read were passed over.

**Fix.** Such files are cut from the merged ones, and checked by their hashes. A first version still named the step before, which the archive lacks, so `verify` failed. An index that cannot be read is refused without `--skip-damaged`, and named in the log with it.

**Test.** `merged_history_comes_back_although_the_newest_manifest_is_damaged` and `a_branch_that_another_pool_has_overtaken_is_neither_pruned_nor_silently_left_out`. Both fail on the program before the fix.

**Cost.** An index with both copies damaged makes every restore of its job need the flag, until it is removed.
