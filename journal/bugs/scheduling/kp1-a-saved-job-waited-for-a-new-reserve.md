# KP1. After the upgrade, a saved job waited for memory that it had not needed

**Found by** an independent tester of upgrades, a model.

**How it showed.** A job with `balance.controller = "aux"` ran under `1e2aad9c` with 6% of memory to spare. On the same hosts it then stalled for good.

**Cause.** [The fix of SU17](../balance/su17-drop-records-filled-the-memory.md) added a reserve for drop records to the estimate, and the scheduler applied it to every job.

**Fix.** A job with saved steps that fits nowhere is sized again without the reserve, if its hosts would lack room for that even with none away. Submitting it again does not need the reserve either.
A job that lacks the reserve only while a host is away still waits, since it might otherwise fail.

**Test.** `a_saved_job_goes_without_its_reserve_unless_that_needs_only_a_host_that_is_away`.

**Cost.** Such a job gets the leanest plan, which may be slower than the one that it had. It can still fail if its routers collapse, as it could before. `verify` still asks for the reserve to recompute its step.
