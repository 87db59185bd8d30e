# N752, N753, N754: the ballast was too small once etcd had grown, or was gone after a restart

**How it showed.** An independent tester of [N627's fix](n626-n627-a-stopped-cluster-on-a-full-disk.md) let each member grow to 250 MiB, and filled the disk. The stopped cluster could then not be read or freed. Nothing was lost.

**Causes.**

- N752: the ballast was sized only at a start or a stop. If the disk had filled while the cluster ran, the stop found no room to enlarge it.
- N753: etcd reserves its next segment as `0.tmp` and `1.tmp` in turn. A start always begins with `0.tmp` and leaves `1.tmp`, so it can take 64 MB for each member for good. The ballast did not count that.
- N754, which the fix of N627 had caused: a start freed the whole ballast unless four times as much was free, and nothing took it back before the stop. Even the 4 MiB of N626 were gone.

**Fix.** The ballast is topped up once a start is complete, and by the supervisor every second. That leaves the room which one member needs to restart, or which all need if one is not running.
Its size counts the segments that the next start will reserve. A start keeps the first 4 MiB unless the disk has less than that free. A stop that finds too little room removes any copy that a member was checking when it was killed.

**Tests.** `a_cluster_whose_etcd_has_grown_can_be_read_and_freed_after_its_disk_has_filled_under_it` covers N752 and N753, and `a_cluster_with_etcd_takes_back_the_ballast_that_its_start_has_freed` covers N754. Both fail without the fix.

**Cost.** The ballast can be 183 MiB larger, and the supervisor lists the members' files once a second. A running cluster whose disk never has room for both the ballast and a member's restart keeps a smaller ballast.
If that disk then fills up, its next start needs space to be freed by other means. Under a quota, which does not show as a lack of free space, a top-up can take the room for a member's restart until the cluster's next start.
