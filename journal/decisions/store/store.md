# The record store: SQLite on one machine, etcd on many

**Problem.** A step exists once one small record has been swapped. That swap must survive a power cut, cost little beside a step
(a second or more on the reference job), and in a shared pool outlive any one machine. A laptop should need nothing installed.

So there are two stores behind three calls, `get`, `list` and `swap`, and one set of tests runs on both.

## What a commit costs

`crates/coordinator/examples/commit_latency.rs`: swaps of one 2 KiB record, one after another for 5 s. Three etcd 3.4.23 members on loopback, without
TLS, sharing one disk. The 32-core machine had a load of about 220, so these are upper bounds; each row is one run.

| | Median | 99th percentile | Worst |
|---|---|---|---|
| Embedded | 3.9 ms | 16 ms | 46 ms |
| etcd | 5.4 ms | 23 ms | 41 ms |
| etcd, the member in use killed: a follower | 4.2 ms | 22 ms | 0.07 s |
| … the leader | 3.9 ms | 21 ms | 1.06 s |
| etcd, the member in use frozen: a follower | 3.8 ms | 21 ms | 1.27 s |
| … the leader | 3.9 ms | 24 ms | 1.28 s |

Neither matters beside a step, and the next step computes meanwhile. The embedded store is the default because it needs no other program
and starts sooner: `run` saved the quick start's first step after 0.6–0.7 s with it, and 1.5–2.7 s with etcd.

Size: 16,600 commits left etcd with 68 MB in use, and 2.5 MB once compaction had run. The embedded file stayed at 16 KiB.

## Choices

**Swaps compare values, not revisions.** A store that is restored or rebuilt hands out old revision numbers again.

**SQLite, not redb.** I did not race them, since both wait for the same fsync. What decided it is that a damaged file must give an error,
and SQLite's behaviour on damaged files is the most tested there is. It checks its structure but not the values, so rows carry a checksum.
The test flips bytes all over the file, and found a case that I had missed: a header byte that makes the file read-only, which passed every
check and failed the first write.

**Our own few etcd messages over tonic.** `etcd-client` needs `protoc` to build, and the quick start may need only Rust.

**Reads are hedged; swaps are never sent twice.** A second copy of a swap could land after the value had changed and changed back. While a swap is
out we probe its member, and give up as soon as that is silent for a second or the Raft term has changed. That is the 1.27 s above,
against the 5 s time limit.

## A member's disk may lie

Recovery from a lost majority has [since changed](../launcher/etcd-public-interfaces.md).

A write that reached two of three members is lost if one of them forgets it and then votes with the third. etcd cannot see that its
folder was restored from a backup, so `trimtab etcd` decides. `crates/cli/tests/end_to_end/etcd.rs` stages exactly that loss.

| Option | Outcome |
|---|---|
| Ask the other members whether we are behind | Proves nothing: a member that was merely down is behind too. |
| Always rejoin afresh when the others have a majority (990096b) | Safe, and my first version. But from giving up the seat until promotion, 0.3–0.5 s and up to 2 s when a request is dropped, the other two are both needed. Restarting one member and then losing another stalled a pool that plain etcd would have kept going. I saw this by reasoning, not in a test. |
| Never vote without a majority's word | Nobody could start after a power cut. |
| **Seal the disk with what no copy can have:** inodes, change times, the boot id | Kept. A restarted process is back in 0.7–1.1 s with its seat. Anything doubtful rejoins. |

One case remains: a snapshot of the whole device, booted while the others have no majority, looks like a power cut. Then the hosts notice
that the store has gone back, and the jobs are rolled forward. So are users, since [an-old-store.md](an-old-store.md).

## What went wrong

- **`--force-new-cluster` loses confirmed writes.** When two disks are gone, the third founds the cluster anew with that flag. My test added a
  user, and after the refounding the user was gone. The flag discards entries that the log does not *know* to be committed, and a member writes
  that down only with later entries. Worse, the founder's own file may have applied them, so it would differ from those who join it. Now we append
  one record to the log that commits all of it ([since removed](../launcher/etcd-public-interfaces.md)). Checked also on a member that had itself joined by snapshot.
- **Raft drops a change of members silently** while another is under way. With the usual 5 s limit a first start took 6 s; with 1 s and a retry, 3 s.
- **etcd's check for corruption at start** asks the other members, and members that start together wait for each other: 8 s to restart
  three with a 70 MB file. It now runs only when a majority is already there, and a stopped pool comes up in 2.2 s with a small file.
- **Blaming the disk for every failure** would have let a mistyped flag, or a full disk, make each member in turn set its data aside. Those are ruled
  out first.
- **The test of old disks was weaker than it looked.** With the seal check removed it failed only over the seat's id, and the old disk
  never voted. It had been copied just after its member joined. The test now writes more first, and without the check the old disk does make a majority.
