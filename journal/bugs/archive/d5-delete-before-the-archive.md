# D5: a job that was deleted soon after it ended was in neither the pool nor the archive

**How it showed.** In a pool with `--archive`, `trimtab submit job.toml && trimtab delete JOB` succeeded, and `restore` then found no such job.

**Cause.** The archive is updated in the background, every 2 s at best, and `delete` did not look at it.

**Fix.** In a pool with an archive, `delete` first does what `trimtab archive` does: it reads the archived files back, and copies what is missing or damaged. If that fails, the job stays,
and the error names `--force`, which skips the archive. The API answers 202 meanwhile if the request has a ticket. Without one it answers 503, since an older client would take 202 for success.

**Test.** `a_job_is_deleted_only_once_the_archive_has_its_last_step`.

**Cost.** A deletion reads the job's whole archive once, counts as one of the user's two long tasks, and needs `--force` while the archive is out of reach or the job cannot be read.

A job whose hosts are away is [deleted at once, and archived when they return](n111-delete-while-hosts-are-away.md).
