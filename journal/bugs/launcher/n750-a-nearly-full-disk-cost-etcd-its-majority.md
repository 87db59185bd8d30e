# N750: a start on a nearly full disk cost etcd its majority

**How it showed.** The author started a stopped cluster with `--store etcd` on a disk with 330 MiB free, while measuring for N627. Two members logged "etcd cannot start on a copy of its files; giving up this disk", and no server could lead.
Their disks were sound, and the pool would have needed `recover-etcd`.

**Cause.** Each member found its 192 MiB, and then all three reserved logs for their copies at once, so some failed. A disk is blamed only if etcd then runs on an empty one, and by then the others had freed their room.
The same could happen to the member's own etcd, and with any other program that fills the disk for a moment.

**Fix.** etcd's messages pass through the wrapper. If one says that the disk or the quota is full, the member keeps its disk and exits, and is started again.

**Test.** `a_member_whose_etcd_finds_no_room_keeps_its_disk` makes each member's etcd fail once on the copy and once on its own disk. It fails without the fix.

**Cost.** One thread for each etcd. The last message of an etcd that is killed together with its wrapper may not reach the log.
