# N1140, N1141: `delete` gave up history that was only away, and some gaps in the archive were never retried

**How it showed.** An independent reviewer found both by reading the fix of [N1073 and N1074](n1073-n1074-a-kept-step-that-is-only-away.md). An independent tester showed the first on real processes.

- **N1140.** Two hosts that had only a job's records and drops started before their disks were mounted. `delete` succeeded without a word, and those files were removed when the disks returned.
- **N1141.** A running job was archived without a kept step that was away, and then paused. Nothing added the step when it returned.

**Cause.** Only a missing manifest or shard counted as a gap (N1140). A gap was retried only if the job had been at rest when the update began (N1141).

**Fix.** Any file that the index lists as lost is a gap, and `delete` then needs `--force`. Every update notes whether it has left a gap, also one that a client has asked for.
The leader tries such a job again every 30 s while it is not running. That no longer holds up the archiving of other jobs.

**Tests.** `a_job_whose_history_is_away_is_deleted_only_once_that_is_archived` and `a_kept_step_that_was_away_while_its_job_ran_is_archived_once_that_is_paused`.

**Cost.** The pool cannot tell a file that is away from one that is gone. So a job whose history has a gap for good needs `delete --force`, as do its forks and restored copies.
Until it is deleted, its index is written again every 30 s, with a warning.
