# SU1. With most disks full, an unfinished job could be neither cancelled nor deleted

**Found by** an independent tester of suspected bugs, a model.

**How it showed.** Something else had filled two disks of three. `cancel` got 503, and `delete --force` said to cancel first.

**Cause.** Only a deletion goes ahead without room, and only a job that had ended could be deleted.

**Fix.** `delete --force` takes an unfinished job while the newest revision is unconfirmed and the voters with room are no majority. The 503 names that remedy.

**Test.** `an_unfinished_job_can_be_removed_only_while_most_disks_are_full`. The tester's case holds.

**Cost.** `cancel` still waits for room, since an order that no disk has is not confirmed.

**On the way.** The expected failure used disks that stay full whatever is removed, on which no deletion can ever be confirmed. Its replacement fills them as a foreign file does.
