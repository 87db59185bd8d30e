# N846: the check of an etcd member's disk ran on the disk itself, through a link

**How it showed.** An independent tester of the operator's tools made a member's `DIR/data` a symbolic link to another disk. At its next start the member became a cluster of one with its old state, the others gave up their disks, and confirmed writes were lost.

**Cause.** The check runs etcd with `--force-new-cluster` on a copy of the data. `cp -R` copied the link, and not what it led to.

**Fix.** The copy follows links, at any depth.

**Test.** `a_member_whose_data_is_a_link_restarts_as_one_of_three`.

**Cost.** None. A member that must join anew puts a plain folder in the link's place, as docs/operations/pools.md says.
