# OP1, OP2, RC13. The leftovers of a failed restore replaced or blocked a later job

**Found by** two independent testers, both models. It is what AR1 had left untried.

**How it showed.** A restore failed, and a host with some of its files was forgotten. A job then took that id. When the host returned, the job jumped to the leftovers' step, or said `data was lost`.

**Cause.** An import ended once all *known* hosts had none of its files, and the next job got the same uid.

**Fix.** A restore that is given up spends its uid. The register lists it for good as a deleted job, which earlier releases read in the same way. Its files are removed whenever they turn up, and the next job gets the next uid.
An import writes no file before a confirmed revision lists it. A submission of an import that was never confirmed makes no job, since its other files may have been swept away. The simulator's random orders found that one.

A fork spends no uid. Its files prove no step, and any user can make forks fail, which must not fill the register ([N142](../store/n142-failed-forks.md)).
So a fork that got 503 can still come back without its files, if an old store has its record. To drop such a record would mean deleting a job because a list lacks it, so that stays a known issue.

**Tests.** `the_files_of_a_restore_that_was_given_up_are_never_taken_for_a_later_jobs` and `a_fork_that_was_swept_away_does_not_come_back_with_its_submission`. The simulator's client now looks a job up by its id, as users do, and not by its uid.

**Cost.** About 100 bytes on each host for each failed restore. The later job's files are named `x~2`.
