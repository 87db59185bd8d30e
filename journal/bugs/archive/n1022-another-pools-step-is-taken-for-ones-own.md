# N1022: kept steps were not archived if another pool had archived the job's last step

**How it showed.** An independent tester trained an archived job again in another pool, now with `save.keep_every`. It ended, and the archive had none of its kept steps.

**Cause.** The leader took the step of the newest index for its own progress, whoever had written it.

**Fix.** A step counts as archived only if the newest index gives it, and every step that the job keeps before it.

**Test.** `kept_steps_are_archived_although_another_pool_has_archived_the_last_step`.

**Cost.** A new leader reads each archived job's newest manifest once more. A pool that is behind the archive may log that at each kept step.
