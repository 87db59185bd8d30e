# On full disks, `delete --force` worked only after another order had failed

**Found by** an independent tester of notices, a model, as a lead.

**How it showed.** Once in four runs, `delete --force` said to cancel the stalled job first. The `cancel` got 503 until it timed out, and the deletion then worked.

**Cause.** The fix of [SU1](../scheduling/su1-most-disks-full.md) took an unconfirmed revision as its proof that no `cancel` can be stored. If nothing had changed since the disks filled, there was none.

**Fix.** If most disks look full, `delete --force` of an unfinished job first tries a new revision. Their free bytes alone would not do, since a disk at its `--disk-mib` still stores a `cancel`.

**Test.** `a_job_can_be_given_up_on_full_disks_although_no_order_has_failed_yet`.

**Cost.** One revision for each such request.
