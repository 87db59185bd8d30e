# K3: a backup of an etcd member's last two seconds could vote (fixed for folders; single files remain)

**How it showed.** A member is killed, and a backup from a moment earlier is copied over its data. It went on with that disk, and could outvote a confirmed write.

**Cause.** The member's wrapper notes the Raft index only twice a second, from outside etcd, and the files' dates say nothing within 5 s of a kill.

**Fix.** A check that depends on no time ([`log_marker.rs`](../../../crates/launcher/src/etcd/log_marker.rs)). The wrapper puts a marker file beside etcd's log, so every backup of that folder has it. Outside `data/` it notes the marker's inode and
change time, and the inodes of the log's files. `cp` and `tar` replace the marker, and rsync, which skips it, replaces an inode. The disk is then of unknown age, and the member has no vote until it has caught up.

**Tests.** `a_backup_of_a_members_last_moment_cannot_outvote_a_confirmed_write`, on real members, and `a_log_that_is_put_back_is_noticed_however_soon_and_one_that_etcd_has_changed_is_not`. The case that first showed it holds.

**Cost.** One empty file in etcd's folder, which etcd ignores, and three syncs for each 64 MB of log. The wrapper now relies on the names `member/wal` and `*.wal`.

**What remains, and why.** Somebody may write the `.wal` files alone over the member's, in place. Compare two histories. In one, etcd last wrote entry n at time t, and was killed with its wrapper. In the other it also wrote entry n + 1, both were killed,
and the older bytes were written back at time t. The bytes, inodes and times are the same, and the member that has entry n + 1 may be down in both. A wrapper that refuses the second also refuses the first, and then no pool returns by itself
after all its members have crashed. Only something that learns of each entry before etcd acknowledges it could tell the two apart. The hosts' [witnessed records](../../decisions/store/witnessed-records.md) are that for every change that a client sees,
so to the pool this is a store that goes back. The case `K3` in `audit/known_issues/` now does this, and is expected to fail.

**Attacked.** The case in its earlier form, which copies the whole folder, was run again and held, and its new form showed the bug.
