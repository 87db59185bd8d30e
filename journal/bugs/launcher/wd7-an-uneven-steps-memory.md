# WD7. Hosts of an unevenly placed Slurm step offer too little memory (open)

**Found by** an independent tester of the fixes of the pool, a model.

**How it showed.** With `--mem-per-cpu` they offered 288 MiB instead of 480.

**Cause.** `scontrol` gives only the step's total, and the fix of CA4 takes the smaller of its shares by nodes and by processors.

**Fix.** None yet.

**Test.** `the_larger_node_of_an_uneven_slurm_step_has_the_memory_of_all_its_processors`, an expected failure.

**Cost.** None was measured.
