# WD2. A repeated sweep did not give moved data to changed members

**Found by** an independent tester of recent fixes, a model.

**How it showed.** Members that their owner had changed, or that an earlier release had queued, kept the old `data.path` and stalled.

**Cause.** Since [KP9](kp9-a-sweep-undoes-changes.md), the command left such members wholly alone.

**Fix.** They take the command's paths of the data, the initial weights and unchanged held-out sets, and keep all else.

**Test.** `a_repeated_sweep_gives_moved_data_to_a_job_that_its_owner_has_changed`.

**Cost.** A member that was pointed to a copy of the data goes back to the path that the sweep's command names.
