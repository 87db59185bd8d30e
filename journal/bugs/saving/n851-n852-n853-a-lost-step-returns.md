# N851 to N853: more ways in which a lost step returned and harmed the job

**How it showed.** An independent tester of the fixes of [N665](../store/n665-a-step-that-a-resume-gave-up-comes-back.md) and [N845](n845-a-disk-returns-with-a-step-that-was-given-up.md) found all three on real processes.
In each, a job had lost step 50 with the store, and had gone on from an earlier step.

- **N851.** The job had been paused and resumed before the loss, and was restored from the archive. Both of those bugs still showed.
- **N852.** An old store returned together with a disk that had the lost step's manifest alone. The job went to that step, and the files of its whole step were removed.
- **N853.** A disk returned with all of step 50. The paused job went to step 49, whose newest records had been merged into step 50's file, and lost its history.

**Cause.** Both fixes compare generations, and a job that was restored or submitted again began below the lost one's (N851). A manifest alone counted as its step (N852).
The pause at step 15 barred step 50, as if it had cut that off, and the step before was adopted for its state alone (N853).

**Fix.** A job goes on above the generation that the register lists for its id, also as lost. Once a later generation has saved a step, an earlier generation's step replaces that only if all its state and history are there, whether an old store names it or a disk brings it.
The fences and stops of a current record do not bar a step that is further ahead than the next. The repairer removes nothing of a job that has adopted a step during its pass.

**Tests.** In `chaos/tests/forgotten/steps.rs`: `a_job_that_is_submitted_again_has_later_generations_than_the_one_that_was_lost`, `an_old_store_brings_a_lost_step_back_only_together_with_all_its_files` and
`a_paused_job_takes_up_a_lost_step_that_returns_only_with_its_history`.

**Cost.** A lost step that returns without a part of its history is computed again.

**Attacked.** See [N857 and N858](n857-n858-kept-steps-and-a-restore-after-a-loss.md). That tester also saw by reading that a job which is lost twice could be listed with its first generation.
It is now listed with its last, which `a_job_that_is_lost_twice_is_listed_with_its_last_generation` shows. A job that is paused or cancelled does move forward if its lost step returns whole.
