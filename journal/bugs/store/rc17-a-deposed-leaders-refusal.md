# RC17. A deposed leader said that the pool had gone back

**Found by** an independent tester of the record of requests, a model.

**How it showed.** A leader woke after a standby had taken over, and answered `GET /v1/sequencer` with that 409.

**Cause.** No answer of that route was confirmed, since a stale sequencer does no harm.

**Fix.** Only its successes go unconfirmed.

**Test.** `a_server_that_cannot_tell_whether_it_still_leads_does_not_say_that_the_pool_has_gone_back`.

**Cost.** One read of the store for each such refusal.
