# N110: a folder that an earlier version wrote for another pool is still taken for this pool's (open)

**How it showed.** A host was drained from a pool of `4fcd48e`, and started with its folder in a pool of this version. That pool took over the other's users, among them an administrator, and one of its jobs.
Its own job, which had the id of one that the other pool had deleted, was not harmed.

**Cause.** This is what remains of [D3](bug-d3-d7-k2-whose-a-folder-is.md). A folder with no identity is taken over, since every folder of an upgraded pool is such a one. The leader takes its revision
of the register, if that has a higher number, for a sign that the store has gone back.

**Why it is open.** Nothing in such a folder is derived from its pool's secret. Three rules were considered, and none was built. Refusing every folder with no identity stops an upgrade. Refusing that of a drained host
stops an upgrade in which each host is drained first. Ignoring a revision from a host that the store does not know undoes [N20](bug-n20-hosts-that-joined-after-a-backup.md).
What is left to try is to mark this version's revisions, and to let no unmarked one change a register whose head is marked. That changes how a lost store is recognised, and would not keep the other pool's jobs out.

**Meanwhile.** Empty the folder of a host that moves to another pool. Once this version has run on a folder in its own pool, any other pool refuses it.

**Test.** `a_folder_that_an_earlier_version_wrote_for_another_pool_brings_no_user_along` is expected to fail.
