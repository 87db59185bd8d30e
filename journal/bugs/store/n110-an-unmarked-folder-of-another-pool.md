# N110: a folder that an earlier version wrote for another pool was taken for this pool's

**How it showed.** A host was drained from a pool of `4fcd48e`, and started with its folder in a pool of this version. That pool took over the other's users, among them an administrator, and one of its jobs.

**Cause.** This is what remained of [D3](d3-d7-k2-whose-a-folder-is.md). A folder with no identity was taken over, since every folder of an upgraded pool is such a one, and nothing in it is derived from its pool's secret.

**Fix.** The pool need not know whose such a folder is, as long as it learns nothing from it. A host that finds files and no identity writes none, and names its revisions and submissions when it calls the leader.
The leader admits it only if it knows the host and each of those jobs, and if no revision is later than its own or has a token or a quarantine that it lacks.
That holds in an upgrade, for drained hosts too, because everything is in the store before it is on a disk. The folder gets its identity with its first revision. A host that is refused has no session, so no inventory lists it.

A lost store and another pool's folder look alike, so there the operator decides, with `--former-pool none`. A local cluster claims the disks in its own folder at its first start under this version.

**Tests.** `a_folder_that_an_earlier_version_wrote_for_another_pool_brings_no_user_along`, and `a_folder_with_no_identity_is_refused_if_it_has_any_user_job_or_revision_that_the_pool_lacks`, in which the pool knows the host's id.
`a_pool_takes_over_its_own_folders_with_no_identity_and_without_its_store_it_must_be_told_to` covers the upgrade. The first case and an upgrade were also run with real folders of `4fcd48e`.

**Cost.** A host's first message has one more field. A pool whose store is lost or goes back during this upgrade waits for the flag. So does a host whose identity is missing or damaged, if no other disk can tell
the leader what that one holds. A folder of another pool that has this pool's ids for its host and for all its jobs, and no user, is still admitted; D3's fix keeps its submissions from replacing a job. [N545](n545-another-pools-job-under-the-same-id.md) has since narrowed that.
The check is made when a host starts. Files that somebody copies into a claimed folder, or puts under a running host, count as a backup of that folder.

**Attacked.** Real pools of `4fcd48e` were upgraded after a clean stop and after a crash, with the embedded store, with etcd and with a lost store, and with a host that had been away, drained or forgotten while a job was deleted and a user revoked.
Each kept its users, steps and exported weights. A host that the pool no longer lists, since it was forgotten before it got its identity, needs the flag too. So did one with a damaged revision ([N201, N361](n201-own-damaged-folder-refused.md)).

**Replaced.** Each of N201, N361 and N545 added a rule to that check, and a folder with this pool's ids and nothing newer still passed. No rule can tell the two apart, so the check is gone, with 104 lines of the leader and a field of `Hello`.
A host now refuses such a folder itself, unless it has `--former-pool none`. That alone would have kept two sound hosts down, which the leader used to admit. One has a flipped bit in its identity, so an identity that still has the pool's id or the right checksum counts.
The other was emptied while it ran, and crashed before its next seal, so a host looks for its identity before every write. The test is `a_folder_with_files_and_no_identity_is_refused_and_left_as_it_is`.
