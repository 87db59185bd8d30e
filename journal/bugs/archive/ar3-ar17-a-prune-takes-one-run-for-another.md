# AR3, AR17: a prune took one run's history for another's

**How it showed.** An independent tester of the archive, a model, lost a deleted job's records once another with its id and weights was archived (AR3), and an index that filled a gap once another pool had restored the job (AR17).

**Cause.** Any whole history of a lineage counted as giving any other.

**Fix.** Prune and restore share `Origin`. An index goes only if its own run went on from it, in its pool or from a restore of that very step and digest. So the last step of a branch that another pool has overtaken stays too.

**Test.** `a_prune_spares_a_run_whose_id_and_weights_another_has` and `a_branch_that_another_pool_has_overtaken_is_neither_pruned_nor_silently_left_out`. Both fail on the program before the fix. So does `a_prune_spares_the_index_that_fills_a_gap_although_another_pool_has_its_step`.

**Cost.** Each run and each branch keeps its last two states.
