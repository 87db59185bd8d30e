# The manifests of kept steps grow with the square of their number

**Open.** No data is lost. A job can wait for disk space although it was admitted.

**Found by** an independent tester of the limits, a model. At 5,000 kept steps a host had 1,141 MiB, where admission's rate gave about 830.

**Cause.** Each manifest names all earlier kept steps, with about 50 bytes for each, and the manifest of a kept step stays. By calculation that is 6 MB in each copy of 500 steps, and 600 MB for 5,000.

**What was done.** A cap on a user's disk counts those bytes. Counting them at admission [was undone](../../decisions/scheduling/what-a-job-takes-of-the-disks.md).

**What was worked through, and not built.** Both ways change the format, and make a lost file cost more than it does now.

- A manifest could name only the latest kept steps, and lead to the others through theirs. Repair, prunes and restores take an unnamed step for garbage, so one unreadable manifest would hide all before it.
- The next manifest could name a slim copy of a kept step's manifest. A job that has lost its newest step goes on from a kept one, and would then forget the steps before that.

A sound fix keeps the list in files of its own that are merged as the history's are, with their copies and their repair.

**Test.** `a_manifest_does_not_grow_with_the_steps_that_were_kept_before_it` is expected to fail.
