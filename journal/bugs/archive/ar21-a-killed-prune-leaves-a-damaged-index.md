# AR21: a killed prune could leave only the damaged copy of an index

**How it showed.** The property test of random histories found it. `restore` then needed `--skip-damaged`, and no later prune took the job.

**Cause.** The copies were removed in the order of their names.

**Fix.** A damaged copy goes first.

**Test.** `a_killed_prune_does_not_leave_a_damaged_copy_of_an_index_alone`.

**Cost.** Two more reads for each index that is removed.
