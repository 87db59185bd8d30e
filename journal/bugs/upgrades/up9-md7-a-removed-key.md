# UP9, MD7. A job file with a key removed was taken for the job that had it

**Found by** independent testers of upgrades and of models, which were models.

**How it showed.** `run` printed the int7 job's results for a file without that key.

**Cause.** For the sake of earlier releases' jobs, a key that was left out was taken from the stored job.

**Fix.** Only a job from before those defaults passes its values on. It is known by having no `base`, no key of cheaper arithmetic where there is a default, or no `tiny_gradients`. A stored list of named keys was considered, but would not have mended the jobs of `1e2aad9c`.

**Test.** `crates/job/tests/edited_files.rs` compares every pair of job files with up to two of eleven keys. An assertion in `a_saved_job_and_its_forks_keep_their_backward_factors` had demanded the fault, and now demands the opposite. So had four tests that stood in for an earlier release's job by naming its values. Jobs that really lack those keys are tested in `crates/job/tests`.

**Cost.** A job that `1e2aad9c` rebuilt from an earlier release's steps may need its old value named.
