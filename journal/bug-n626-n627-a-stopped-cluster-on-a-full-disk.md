# N626, N627: a stopped cluster on a full disk could not be read or freed

**N627 is open.** Nothing is lost.

**How it showed.** An independent tester of the operator's tools filled the disk under a stopped cluster. `status`, `export` and `delete` all failed with "cannot write control/layout.json".

**Cause.** Every start writes a few control files, even one for a client command.

**Fix (N626).** The folder keeps a ballast file of 4 MiB. A start frees it if the disk has less room than that, and a stop takes back as much as is free. A folder of an earlier version gets one at its next start or `cluster down`.
A file system without `fallocate` gets none.

**What stays open (N627).** With `--store etcd`, each member needs 192 MiB to check its disk and to start. A ballast for that would add over half a gigabyte to every such cluster, so it was not tried.

**Tests.** `a_stopped_cluster_on_a_full_disk_can_be_read_and_freed` passes, and `a_stopped_cluster_with_etcd_on_a_full_disk_can_be_read` is expected to fail.

**Cost.** 4 MiB for each local cluster.
