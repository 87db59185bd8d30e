# N1150: `restore` excused the wrong files of a job that the pool still had

**How it showed.** An independent tester found two cases. A fork lost a kept step that it had computed itself, and was archived without it. `restore` succeeded, and had put nothing back.
Conversely, a `restore --skip-damaged` that had succeeded got 409 when it was sent again.

**Cause.** A fork or a restored job was taken never to have had exactly those files that the index lists as lost, whatever their step.

**Fix.** Such a file is excused only if it is of the job's history up to its first step, or of an earlier step. With `--skip-damaged`, so is any file up to that first step of which the archive has no good copy.

**Tests.** `a_restore_fails_for_a_fork_that_has_lost_a_step_which_the_archive_lacks` and `a_restore_that_has_skipped_a_damaged_file_can_be_sent_again`.

**Cost.** None.
