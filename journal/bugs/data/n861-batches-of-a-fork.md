# N861: `Batches` refused the job file of a fork

**How it showed.** An independent tester gave `Batches` the `job_file` of a fork's status, and was told that `fork` cannot be set for a new job. No other job file gives the tokens of a fork that has changed its batch.

**Cause.** `Batches` read the file as a submission of a new job. It also took every step to have the job's present `tokens_per_step`, which would have given wrong sequences for the steps up to such a fork.

**Fix.** It takes a fork's job file, and reads each step with the batch that the step's phase had.

**Test.** `python/tests/test_batches_of_forks.py` forks a job to a smaller batch and another mixture, and that fork to a larger batch. The earlier steps must be the parent's, and transformers must get the recorded loss from the first new step.

**Cost.** The mixture's quotas are computed in each call, which was not timed.
