# CI1, E33: a job was written to the archive after `delete` had answered

**How it showed.** `two_different_jobs_whose_first_copies_overlap_can_both_be_restored` failed in CI. An independent tester of unstable tests, a model, traced that to the product: a job's folder that was removed right after `delete` came back after 1 of 945 deletions, and in 6 of 8 runs on slow storage.

**Cause.** `delete` gave up the job's turn before it committed the deletion. A background update could begin in between, and it looked for a deletion only once a second.

**Fix.** A deletion is committed in the job's turn, also when it had waited for hosts. Each write runs in a task that keeps the turn, so a write whose update was given up is waited for too. `delete --force` cannot depend on the archive, so it commits first and then waits for the turn for at most five seconds. The tester's draft waited only after the commit, which missed a write in flight. A deposed server that was frozen within a write can still finish it.

**Test.** `a_job_is_not_deleted_while_an_update_of_its_archive_is_under_way`, which failed before the fix, and `a_turn_lasts_until_a_write_that_was_given_up_has_ended`. Five tests in `archive_after_losses.rs` slept until the leader's first check was probably over. They now wait for the log's new line `checked the archive`, and assert what they did.

**Cost.** `delete` waits for an update that is under way.
