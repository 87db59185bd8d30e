# SU6: `restore` did not put back a step whose gradient log was lost

**How it showed.** An independent tester of suspected bugs, a model, lost both disks of a paused job. `restore` was refused, although `--id` gave that very step.

**Cause.** The pool asked only for the files that the manifest names, and an archive has whole forms in place of a log.

**Fix.** It asks for the whole form of each chunk that has lost part of its log. At first it did so for the step before the newest too, and the test failed whenever the repairer had removed those again.

**Test.** `a_step_that_has_lost_its_gradient_log_is_put_back_whole`.

**Cost.** None. `status` and `verify` still miss the log until the job has trained past it.
