# N700, N701: the operator's etcd settings reached the check of a disk

**How it showed.** An independent tester of the fixes ran etcd with `ETCD_WAL_DIR`. A member that was restarted became a cluster of one with its old state, the others gave up their disks, and confirmed writes were lost (N700).
With `--wal-dir`, each restart cost a member its disk. With a valid `ETCD_ELECTION_TIMEOUT`, a member could never restart (N701), which N623 had made worse.

**Cause.** The etcd that checks a copy of a disk inherited the environment. It so ran `--force-new-cluster` on the member's real log, or died because one of its flags overrode a variable. No check knew of a log outside `--dir`.

**Fix.** That etcd gets none of the operator's settings. A member refuses `--wal-dir`, `--data-dir`, `--config-file` and `--force-new-cluster`, as flags or variables, before it touches its disk.
The author found by reading that a variable for a flag which only a restart sets was still blamed on the disk. The trial on an empty disk now sets those flags too.

**Tests.** `settings_that_would_escape_the_check_of_a_disk_are_refused` and `a_member_that_is_tuned_by_variables_restarts_with_its_disk`.

**Cost.** etcd's log cannot have a disk of its own through `--wal-dir`. A member that has one of the four settings does not start after an upgrade until it is removed, as docs/operations/pools.md describes.
