# N483: the queue lists a job whose submission no disk holds

**How it showed.** The audit found it in one of 30 seeds, and then with a script that freezes every host. A submission got 503, and the queue listed the job as `stalled`, with a reason that said "not confirmed".
The store was lost, and the job vanished. Nothing that had been confirmed was lost.

**Cause.** By reading: `State::record_written` makes a fresh entry that already has the new record and counts as witnessed. It therefore keeps that record as the last witnessed one, and the view calls it current.
Forks and restores may take the same path, which was not tried.

**Open.** No fix was tried, for lack of time. The audit's idea is to leave `last_witnessed` empty for a fresh entry, so that the job is listed as `unconfirmed`.

**Test.** `the_queue_gives_no_state_to_a_job_whose_submission_no_disk_holds`, in `chaos/tests/forgotten/known_issues.rs`, is expected to fail.
