# N1193: a pool that has never marked its archive marks the bare mount point

This bug is narrowed, and stays open.

**How it showed.** An independent tester of [N1149](n1149-an-archive-that-is-not-mounted.md) started an upgraded pool before its archive was mounted. The pool archived to the mount point, marked that, and confirmed a `delete` into it, as `70367e4` does.
Once the archive was mounted, `delete` was refused there until the marker had been made by hand. The fix of N1149 caused that refusal, and stays, since the old bug loses data. The mount point keeps its marker until somebody removes it.

**Cause.** Earlier releases left no record of the archive, and a folder was marked only after an update.

**Fix.** A leader also marks an archive in which it finds a job. So an upgraded pool is protected from its first start with the archive mounted, even if it archives nothing.

**Test.** `an_archive_that_has_jobs_is_marked_before_the_pool_writes_to_it`.

**Cost.** None.

**Why no further fix is possible.** A pool with no record of an archive sees an empty folder. It sees the same when an operator gives it a new archive, and must then use it.
`no_job_is_deleted_into_the_mount_point_of_an_archive_that_the_pool_has_never_marked` is expected to fail.
