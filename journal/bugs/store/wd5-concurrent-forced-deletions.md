# WD5. Concurrent forced deletions deleted a paused job

**Found by** an independent tester of recent fixes, a model.

**How it showed.** On disks that had only reached `--disk-mib`, six `delete --force` ran at once. A third said that their job had been resumed, and one deleted its job, although a `cancel` could be stored.

**Cause.** A revision that was being written counted as one that had failed. Since [an earlier fix](a-forced-deletion-before-any-failed-order.md), each such request writes one.

**Fix.** Both checks of a deletion wait for the result of a write of their own.

**Test.** `no_job_is_given_up_because_another_request_is_trying_the_disks`.

**Cost.** A deletion on full disks tries up to two more writes.
