# OP5. A stop without a new supervisor saved nothing

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After a rolling upgrade, or with the supervisor dead, `cluster down` discarded finished steps.

**Cause.** Only the supervisor gave the servers time to save.

**Fix.** The command that stops a cluster does so too.

**Test.** `a_pool_without_its_supervisor_saves_finished_steps_when_it_is_stopped`.

**Cost.** None was measured.

**On the way.** The supervisor is not held by SIGSTOP meanwhile, since a killed command would leave it frozen. It may thus restart a server for a moment.
