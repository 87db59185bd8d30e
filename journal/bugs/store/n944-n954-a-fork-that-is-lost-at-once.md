# N944, N954: a fork that lost its submission early lost its first step

**How they showed.** The author reproduced N944 from a lead. A queued fork lost the store and its submissions, and was submitted again. Once it had trained, the kept step that it had started from was gone.
The test of that found N954. If the loss came within a second of the fork, `submit` was refused, and the fork's files were swept away.

**Cause.** Only the submission said that the first step was kept (N944). The register listed a fork or a restore as unfinished until the repairer's next pass, and the files of those are swept unless a record or a submission claims them (N954).

**Fix.** A fork that is submitted again at its first step keeps that step. A revision lists no import that has a record, and one is written before the fork or the restore is confirmed.

**Test.** `a_fork_that_is_submitted_again_before_its_first_step_keeps_the_step_that_it_starts_from`.

**Cost.** Such a fork keeps its first step even if its parent did not. A fork or a restore may write one more revision before it is confirmed.
