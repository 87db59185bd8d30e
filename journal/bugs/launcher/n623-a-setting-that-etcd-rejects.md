# N623: a setting that etcd rejects made every member give up its disk

**How it showed.** An independent tester of the operator's tools restarted all members with `--heartbeat-interval=500`. With the flag taken out again, the pool stayed down until `recover-etcd`.

**Cause.** Flags were tried with `etcd --version`, which returns before their values are checked. Any later exit was blamed on the disk. A bad certificate or `ETCD_` variable did the same.

**Fix.** Before a failure of etcd is blamed on a disk, etcd is started with the same settings on an empty one, on private sockets. If it fails there too, the member keeps its disk and exits.
That also holds for the check of a copy before each start, and for the snapshot of a recovery.

A first version blamed the settings whenever etcd crashed on a disk after it had begun to listen, since its socket stayed behind. The sockets are now removed before each start.

**Tests.** `a_setting_that_etcd_rejects_costs_no_member_its_disk`, and for the sockets `a_disk_on_which_etcd_crashes_late_is_given_up`.

**Cost.** A member with a damaged disk joins again about a second later. An ordinary start costs nothing more.
