# N626, N627: a stopped cluster on a full disk could not be read or freed

**How it showed.** An independent tester of the operator's tools filled the disk under a stopped cluster. `status`, `export` and `delete` all failed with "cannot write control/layout.json".

**Cause.** Every start writes a few control files, even one for a client command.

**Fix (N626).** The folder keeps a ballast file of 4 MiB. A start frees it if the disk has less room than that, and a stop takes back as much as is free. A folder of an earlier version gets one at its next start or `cluster down`.
A file system without `fallocate` gets none.

**Fix (N627).** With `--store etcd`, each member needs 192 MiB and room for a copy of its files, in order to check its disk. Members that share a folder now take turns at that if there is no room for all,
so the ballast need only grow by what the largest needs. It is freed at a start unless the disk has four times as much. Less would not do, since etcd reserves 128 MB for the log of the copy too.
Trying this found [N750](n750-a-nearly-full-disk-cost-etcd-its-majority.md). [N752 to N754](n752-n753-n754-the-ballast-of-a-grown-etcd.md) corrected the ballast's size and when it is taken.

**Tests.** `a_stopped_cluster_on_a_full_disk_can_be_read_and_freed` covers N626. `a_stopped_cluster_with_etcd_on_a_full_disk_can_be_read` and `a_stopped_cluster_with_etcd_on_a_full_disk_can_be_freed` fail without the fix of N627.

**Cost.** 4 MiB for each local cluster. One with etcd keeps about 260 MiB beside the 370 MiB of its members, and more as their logs grow. That space is reserved and never written. On a disk with less, a stop takes all that is free.
