# Wiped witnesses answered for a job whose submission turned up later

**Found by** a developer, a model, while tracing a test that had failed once.

**How it showed.** In the simulator, the store and the disks of two witnesses were lost. The third witness and the submission's other holder were away. After a restart that holder returned.
A job that had shown step 30 was then shown at step 0, with `data was lost`, although the absent witness knew better.

**Cause.** A leader noted the witnesses with old disks only for jobs that had a record. This job had none yet, and meanwhile its witnesses were given a revision and a seal. After their restart they looked whole.

**Fix.** They are noted for every run that the register lists and whose job is not confirmed.

**Test.** `witnesses_that_lost_their_disks_do_not_answer_for_a_job_whose_submission_turns_up_later`.

**Cost.** Such a job waits for the absent witness, as one with a record always did.

## The test that had failed

`after_a_loss_a_job_on_two_hosts_goes_on_with_one_only_if_the_other_is_forgotten` ran on real sockets, and on a busy machine it once got a status where it expected a refusal. It passed 156 runs on crowded cores, and failed 8 of 60 in which its process was stopped again and again for 200 ms.
All eight showed the right step, and in each the register listed every commit.

The test took for granted that the job has three witnesses. One that stores a commit about 100 ms late is dropped, and with two left, revisions list every step. A majority of the voters then answers for the job, and the test's folders have no seals, so its old disk votes.
That is within the fault model, so the test was wrong. The simulator gives the same status whenever the third witness's disk is slow.

The test now runs in the simulator, with the same faults and assertions, and also asserts that there are three witnesses.
`a_job_whose_third_witness_was_too_slow_is_shown_by_a_majority_of_sealed_disks` has the other history. It demands a step that is no earlier, and a refusal if the restore has broken the seal, as it does on a real host.
