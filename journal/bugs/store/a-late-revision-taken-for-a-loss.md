# A new leader announced a loss of a store that had lost nothing

**Found by** an end-to-end test of etcd, in 2 of 68 runs on crowded cores.

**How it showed.** The log said "the metadata store was lost or has gone back, from revision 18000000 to 17000000". The leader's next swap failed, and it started afresh. Nothing was lost.

**Cause.** The old leader had a revision pending when etcd lost its majority, and retried it for 8 s, whatever became of its lease. The other server took the lease and read revision 17.
Then 18 landed, in the store and on the hosts. The new leader found it on a disk, and compared it with what it had read before.

**Fix.** Before a term believes a later revision on a disk, it reads the register again, and ends if that has changed. A revision reaches the store before any disk, so that read cannot be too early.

| Option | Result |
|---|---|
| None | The forced scene fails 5 of 5 times. |
| Read again, and believe the disk if that read fails | It fails 0 of 5 times, and the etcd test 0 of 60. But the scene arises just when etcd is unsteady, so the read may well fail. |
| **Retry the read for as long as a write, and then end the term** | The scene also passes when the first read fails. |

**Test.** `a_revision_that_lands_after_the_next_leader_has_read_the_store_is_taken_for_no_loss`.

**Cost.** One read in each pass of repair that finds an unread revision at or after the head. A healthy pool has none.
