# LG2. A job that had lost three spot hosts stayed queued beside idle ones

**Found by** an independent tester of the core under faults, a model.

**How it showed.** Another job had all stable hosts. The job's spot hosts died one after another, and it took none of the new ones.

**Cause.** Since the fix of E52, such a job takes no new spot host until it has saved a step, if its other hosts are enough. The hosts of other jobs counted among those.

**Fix.** Only hosts that no other job has count.

**Test.** `a_job_that_has_lost_its_spot_hosts_one_by_one_takes_new_ones_while_the_stable_ones_are_taken` in `crates/chaos/tests/needs.rs`.

**Cost.** None.
