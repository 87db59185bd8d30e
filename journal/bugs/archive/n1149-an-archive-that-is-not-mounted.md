# N1149: `delete` was confirmed into the bare mount point of the archive

**How it showed.** An independent tester restarted a server before its archive was mounted. The job ended and was deleted. Once the archive was mounted, `restore` gave an old step, and the later ones lay only under the mount.

**Cause.** An archive's folder had no identity, and the pool did not remember that it had archived to it.

**Fix.** After its first update of a folder, the pool makes `.trimtab-archive` there, and then notes the path in the metadata store. From then on `delete` refuses while the marker is missing, and says to mount the archive or to make the marker.

**Test.** `no_job_is_deleted_into_the_bare_mount_point_of_its_archive`.

**Cost.** One small record for each path of an archive, and a read of the store for each update. Whoever replaces the archive must make the marker before `delete` works without `--force`.

**Limits.** Nothing tells a bare mount point from a new archive at a pool's first update, or at the first after the metadata store was lost.
Updates other than that of `delete` still write to the bare mount point, so that a replaced archive fills again. The mounted archive catches up at the next kept step, check, `archive` or `delete`, and the pool has the job until then.
