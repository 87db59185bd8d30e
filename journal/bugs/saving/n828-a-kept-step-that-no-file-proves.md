# N828: a job hung for good if a kept step was the newest that was left of it

**How it showed.** An independent tester of the fixes destroyed the store and the hosts that ran a job. A kept step was whole on two others. Every request for the job got 503 and asked for hosts, though all had answered.

**Cause.** That step's records had been merged into files that were lost, so it was not adopted. The test for a lost step looked only at its shards, and so went on expecting the adoption.
A step that no later file proved could not be asked for by its number either.

**Fix.** Both decisions use `adoption::files_to_commit`, so the job says that data was lost. `export --step` and `fork --step` of such a job also take the manifest that follows the proved step, unless a later generation has given it up.

**Test.** `a_kept_step_is_exported_and_forked_when_the_store_and_every_later_file_are_lost`.

**Cost.** As with an adoption, that step may be one that was written in full and never announced.
