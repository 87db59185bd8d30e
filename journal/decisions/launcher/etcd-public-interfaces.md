# Managing etcd through its public interfaces

`00a9ef0` is the last commit that has the old mechanism, in `crates/launcher/src/etcd/log.rs`. [The earlier entry](../store/store.md#a-members-disk-may-lie) says why it was built.

**The problem.** To recover from the loss of two disks in three, `trimtab etcd` parsed etcd's write-ahead log, appended a record that marked
every entry as committed, and ran `--force-new-cluster` with nobody watching. It also looked at the log's files to recognise backups. That format is
private to etcd and we had tested one version of it, so an upgrade of etcd could have made our recovery damage the only remaining disk.

## Options

| Option | Verdict |
|---|---|
| Drop the wrapper, and document `etcdctl member` | A restored disk would vote before it had caught up, which we promise that it does not. |
| Run `--force-new-cluster` and serve from the result | The member's keys can be ahead of its log, so members that replay the log would differ from it. |
| Restore `member/snap/db` with `etcdctl` | This reads a private file, which also lags the log. |
| **Start each disk alone on a private socket, save a snapshot, and restore the newest** | Built. It uses one flag and `etcdctl snapshot save`, `status` and `restore`. Revisions say which disk is newest. |

Recovery now waits for `trimtab recover-etcd`. The command leaves a request in one member's folder, so it needs no addresses or certificates, and the
members still act only when all of them have stopped serving. If every disk is empty there is nothing to lose, and this cannot be told from a first
start, so that case needs no command. Replacing a single member is automatic, as before.

## A confirmed write has to survive on one disk

The forged record existed for a reason. etcd syncs the fact that an entry is committed only along with a later entry, and `--force-new-cluster` drops what
the disk does not know to be committed. So our client now follows each successful swap with a write that changes nothing.

In each trial below we added a user, killed all three members at once, replaced their disks with copies, and recovered. Latencies are medians of
`commit_latency` in three alternating runs of 4 s, on three local members, with a load of about 50 on 32 cores.

| | Trials in which etcd lost a write, and the hosts had to restore it | One commit |
|---|---|---|
| Swap alone | 6 of 8 | 4.4 to 5.5 ms |
| **Swap, then an empty write** | 0 of 8 | 9.0 to 11.9 ms |

The user survived all 16 trials, because the hosts also keep users. We pay the 6 ms so that one failure does not need both mechanisms. The next step is
computed during a commit, so only a job with steps shorter than a commit is slowed.

**A wrong guess:** the end-to-end test of recovery passed without the empty write, and we nearly left it out. The test runs `cluster down` between the write
and the kill, which apparently gave etcd time to flush.

**A hole that we found by reading.** At first a running member joined the recovery only if most members stood by. But if a second disk is lost while the first is still
a learner, only one member stands by and there is no majority, so the command would have waited in vain. Now one is enough, after 10 s without a majority.
`recovery_works_when_a_second_disk_is_lost_while_the_first_catches_up` covers this. We also tried five members by hand, of which three lost their disks.

From `cluster up` until all three members voted took 4 to 12 s in these trials. The new cluster has a majority after about 3 s. Most of the rest is a pause of 7 s
before a member that has joined by snapshot answers clients.

## Recognising a copy without etcd's files

The seal is a file of ours that names the inode and change time of another. It used to name etcd's log folder as well, and now names the data directory. To notice
`rsync` putting a backup back in place, which leaves unchanged files alone, we used to compare the log's times. Now a running member renews the seal twice a
second, so any older backup has a different one. Folders sealed by version 0.1 are still accepted.

At first this missed files that were put back inside `data/`, and a backup from the member's last second, and [a review](../project/tests-replaced.md#old-etcd-disks-that-vote) found that
this broke our promise. We now compare the times of everything under `data/` with the seals, still without knowing what any file is.

| Sign of a restore | What it catches | When it accuses a sound disk |
|---|---|---|
| A file changed more than 5 s after the newest seal. | Any tool, but not at once. Alone it would fail the old test, which meddles within milliseconds. | The wrapper stalled or could not write for 5 s while etcd wrote, or the clock jumped, and then the member ended. |
| A file changed after the older seal, and its ctime and mtime are over 20 ms apart. | At once, `mv` and tools that keep dates: `rsync -a`, `cp -a` and `tar`. | The member ended within a second of etcd's renaming a file, and before it wrote to that file again. |

We allow 5 s rather than 2 because a renewal takes three syncs, and a power cut on slow disks must not need an operator. That figure is a judgement and not a measurement. Where a stalled
wrapper cannot be told from a restore we distrust the disk, which costs one member a catch-up and most members the recovery command, but no data. Seals are also renewed just before etcd starts, and
not while a file is backdated by over 5 s, since that would approve a restore under a running member. The seal of version 0.1 has no useful time, so the first start after an upgrade skips both signs.
A backup remains undetected only if it was taken within about two seconds of the member's end, its `.wal` files were written in place without the marker, and that was done under the running member or within 5 s of the wrapper's death. If such a member outvotes a confirmed write, the hosts notice that the store has gone back.

## Old files with new dates

The times miss a plain `cp` under the running member, or within 5 s of its end. We reproduced both: the member elected a leader together with one that lacked a confirmed write.

| Option | Verdict |
|---|---|
| Watch the folder with inotify | It does not say who wrote, and telling etcd's writes from others' would need knowledge of its files. fanotify does say, but only to root. Not built. |
| After any restart, wait for every member and restore the newest disk | With one machine down, restarting a second member would stop the pool until the first came back. Not built. |
| Write a marker key, and look for it in a private start | It misses an old log beside current keys, and it is the log that votes. Not built. |
| Compare `Status` just after the real start | etcd answers no client until it has a leader, so the member would have voted by then. Not built. |
| **Note the commit index from `Status`, and compare it in a private start of a copy** | Built ([`raft_index.rs`](../../../crates/launcher/src/etcd/raft_index.rs)). It does not depend on the tool or on the clock. |
| **Mark the moment at which the wrapper saw etcd end** | Built. It replaces the 5 s of slack by none, unless the wrapper was killed too. |

The index is noted only after a further write through the same member, because etcd does not sync its commit index by itself. Without that write a sound disk would
come back lower after a crash. The private start needs a copy, since `--force-new-cluster` rewrites the membership. It took about 2 s on a machine with a load of 140.

**What remains.** The note is up to half a second old, and the private start adds about four entries of its own, so a backup from the member's last second or two reaches the
index. Only a note that is made before each write is confirmed could close that, and etcd offers no hook between its sync and its acknowledgement. Every commit would have to wait for
the wrappers as well, which is a second replication protocol beside Raft. The hosts' register already restores such a write.

## Fault tests

No limit, timetable or seed changed.

| Before | Now |
|---|---|
| `the_newest_disk_refounds_the_cluster_and_with_none_the_hosts_rebuild_it` | `recovery_restores_the_newest_disk_and_with_none_the_hosts_rebuild_the_store` has the same faults and checks, and runs the command twice. It also checks that no member serves before the command, and that a log asks for it. |
| `a_member_keeps_its_seat_only_if_its_disk_is_beyond_doubt` imitated `rsync` by changing the dates of the log's files. | `a_member_keeps_its_id_only_if_its_disk_is_beyond_doubt` puts a real backup of the folder back with `rsync`. Its other three cases are unchanged, and a new one checks that the command does nothing to a healthy cluster. The old case of the log's dates is back as well. |
| The audit's `two_etcd_disks_are_lost` and `orders_outlive_old_etcd`, and the two rollbacks in the timetable `second` | The same, with `recover-etcd --no-wait` as the members start. Recovery counts against their old limits. |
| The nemesis's faults that replace most of etcd's disks, on real processes | The same. The testbed runs the command if most members have not voted since their disks were replaced, and some disk has data. |
