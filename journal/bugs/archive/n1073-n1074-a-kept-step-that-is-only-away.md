# N1073, N1074: a kept step that was only away was left out of the archive for good

**How it showed.** An independent tester of the fix of [N1020](n1020-n1021-a-lost-kept-step-ends-the-archiving.md) found both on real processes. That fix had caused them, before it was released.

- **N1073.** Two hosts started before their disks were mounted. `delete` succeeded without a word, and the kept step on those disks was removed when they returned.
- **N1074.** Reads of a kept step gave errors for 45 s. The index listed it as lost, and nothing added it afterwards.

**Cause.** A file counts as lost once every host has answered without a good copy. Nothing allowed for its return.

**Fix.** While the index lacks part of a step, `delete` needs `--force`, and a job that is not running counts as not archived, so that the update is tried again. A running job's next kept step does the same.

**Tests.** `a_job_that_has_lost_kept_steps_is_archived_and_restored_without_them` and `a_kept_step_that_returns_is_archived_after_all`.

**Cost.** While the pool has such a job, its passes over the archive are 30 s apart, as they were in `b61307b`. The fix of [N1140 and N1141](n1140-n1141-history-that-is-only-away.md) has ended that.
