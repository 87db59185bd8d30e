# RN23. A ramp's smallest batch limited the groups of the whole job

**Found by** an independent tester of runs, a model.

**How it showed.** After nine small steps, 9,991 large ones got 2 replica groups in place of 32.

**Cause.** A group needs a microbatch to keep the hosts level, and a job had one plan for all its sizes.

**Fix.** A generation's groups are limited only by the batches up to its next saved step. If a commit raises that limit, a successor on the same hosts takes over. If it lowers the limit, the generation ends at once. Memory is still planned for the largest size.

**Tests.** `the_groups_follow_a_ramp_up_and_down` and `a_ramp_is_planned_for_its_largest_size`.

**Cost.** A hand-over or a restart for each such change. Sizes with a microbatch for every host cause none.
