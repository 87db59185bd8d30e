# A9: `restore` failed when the job was archived again meanwhile

**How it showed.** Restoring a job that trained on gave 409, "the archive cannot be used", in 5 of 12 attempts.

**Cause.** An update removes the files of the index that it replaces, and a restore was still reading them.

**Fix.** A server does not update a job's archive while it restores that job. Another pool may, so a restore that misses a file goes on with the newer index, if there is one,
and keeps the files that it has imported. Reading the newest index tries again in the same way.

**Test.** `a_restore_goes_on_with_the_step_that_another_pool_archives_meanwhile`, which holds the reader at the old manifest with a lease.

**Cost.** A job's next kept step is archived only once its restores in the same pool have ended.
