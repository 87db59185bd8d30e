# N483: the queue lists a job whose submission no disk holds

**How it showed.** The audit found it in one of 30 seeds, and then with a script that freezes every host. A submission got 503, and the queue listed the job as `stalled`, with a reason that said "not confirmed".
The store was lost, and the job vanished. Nothing that had been confirmed was lost.

**Cause.** While a change waits to be witnessed, clients are shown the record before it. For a new job, `State::record_written` made an entry that already had the new record, and then kept that one as the record before.
Forks and restores add their jobs in the same way.

**Fix.** Only an entry that existed and was witnessed leaves a record to show. A new job is therefore listed as `unconfirmed`, and has no status, until the disks have its submission.

**Tests.** `the_queue_gives_no_state_to_a_job_whose_submission_no_disk_holds` and `a_fork_whose_submission_no_disk_holds_has_no_status_until_one_does` both fail without the fix.

**Cost.** The status of such a job is 503, like its submission.
