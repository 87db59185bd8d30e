# N1121: `trimtab run` did not resume a job that an earlier trial had admitted

**How it showed.** A developer, by reading the fix of [N985](n985-a-job-of-b61307be-is-submitted-again.md). In the folder of such a job, `run` was refused by a check that the trial has gained since.

**Cause.** Only `submit` repeated the trial without the newer checks.

**Fix.** So does `run`, if the folder has recorded a job. Unless the result is that very job, the first refusal stands.

**Test.** `test_run_goes_on_with_a_folders_job_that_the_trial_now_refuses` in `python/tests/test_lost_own_models.py`.

**Cost.** A refusal in a folder that has a job takes a second trial. A job file that is a pipe cannot be read again, and gets none.

**What was left.** `run` in a pool's folder does not take over the certificate of the pool's API. It drops `--api-name` and `--address` with it, so it serves loopback alone, and commands reach it with the folder's own certificate.
`cluster up` takes all these flags anew at each start, so nothing that it relies on is lost.
