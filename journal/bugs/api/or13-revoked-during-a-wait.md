# OR13. A revoked token got steps that were saved after the revocation

**Found by** an independent tester of orders, a model.

**How it showed.** A waiting `steps?wait_ms=10000` returned a record that was saved seconds after `user revoke` had answered.

**Cause.** The token was checked only before the wait.

**Fix.** `steps` and `fields` check it again after they have read the job's status.

**Test.** `a_token_that_is_revoked_during_a_wait_gets_no_later_step`.

**Cost.** None.
