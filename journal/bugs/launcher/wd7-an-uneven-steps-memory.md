# WD7. Hosts of an unevenly placed Slurm step offer too little memory

**Found by** an independent tester of the fixes of the pool, a model.

**How it showed.** With `--mem-per-cpu` they offered 288 MiB instead of 480.

**Cause.** `scontrol` gives only the step's total, and the fix of CA4 takes the smaller of its shares by nodes and by processors.

**Fix.** If the step's total is its processors times `SLURM_MEM_PER_CPU`, it is divided by processors. Otherwise the smaller share still holds.

**Test.** `the_larger_node_of_an_uneven_slurm_step_has_the_memory_of_all_its_processors`. No Slurm with two nodes was run.

**Cost.** A step whose own `--mem` happens to add up to that total is misread. Its host still keeps within the allocation, and within any cgroup.
