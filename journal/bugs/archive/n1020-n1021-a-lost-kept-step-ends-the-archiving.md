# N1020, N1021: one lost kept step ended a job's archiving, and a deletion then put its last step out of reach

**How it showed.** An independent tester killed the two hosts that had only a job's old kept steps, which were archived. No later step was archived. `delete` was accepted, to be completed once the job was archived, and that never happened.
The last step stayed whole on two disks, and no command could read it.

**Cause.** An update read every kept manifest from the pool alone, and needed every file of every earlier step (N1020). A job that [waits to be archived](n111-delete-while-hosts-are-away.md) was hidden from every request but
`delete --force`, although the archive may refuse it for good, or its newest step may be lost (N1021).

**Fix.** A manifest that the pool cannot read is taken from the archive. A file of an earlier step that neither has, once every host has answered, is listed in the index as lost, as history already was, and a restored job lacks it too.
The newest step must be whole. Such an index is refused if it would hide that step as another pool has archived it, and `delete` then [needs `--force`](n1073-n1074-a-kept-step-that-is-only-away.md).

`export` and `fork` take a deleted job that waits to be archived if it is named by `id:ID` with `--step`, and the server's log says so. The job does not return to the queue, because its deletion was confirmed.

**Tests.** `a_job_is_archived_further_after_the_pool_has_lost_a_kept_step_that_the_archive_has`, `a_job_that_has_lost_kept_steps_is_archived_and_restored_without_them`, `a_job_whose_kept_step_is_only_damaged_is_archived_but_not_deleted`
and `the_steps_of_a_deleted_job_that_cannot_be_archived_are_exported_and_forked`. `a_job_whose_newest_step_is_lost_is_not_archived_without_it` guards the limit of the fix.

**Cost.** Earlier versions cannot restore from an index that lacks part of an earlier step. The last index from before such a loss stays in the archive, with its files.
A kept step that is not archived, and whose hosts are down, still holds up the archiving until they return or are forgotten.
