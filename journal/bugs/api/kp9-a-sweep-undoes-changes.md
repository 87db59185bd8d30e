# KP9. Adding a value to a sweep undid the owner's changes to its other jobs

**Found by** an independent tester of upgrades and stored jobs, a model.

**How it showed.** A member had been given `save.keep_every = 10` and `sweep.stop = false`. The sweep's command with one more value put both back, and said nothing.

**Cause.** Since [CL3](cl3-rn9-or17-cl4-rn25-members-of-a-sweep.md), the command submits each member again.

**Fix.** A submission says whether its sweep gave it its settings, and the command changes only such members. To leave all of them alone would have ignored `--set priority=1` in silence.

**Test.** `a_repeated_sweep_leaves_a_job_as_its_owner_has_changed_it`.

**Cost.** A member that its owner has changed, or that an earlier release queued, takes new settings only through `submit --id`.
