# CP3. A spot host left with the only good copy

**Found by** an independent tester, a model, on real processes.

**How it showed.** One shard on the stable partner had damage that nobody had found. The spot host exited after 0.1 s of its 25, in a pool with one stable host or with a notice of 2 s.

**Cause.** Only a stable leaver asked for a confirmed copy. A spot host was thought to wait for a fresh one, but it did not if no host could take that, or near its deadline. Two unread copies also passed for a confirmed one, and a disk that could not sync was released at its deadline with the only content.

**Fix.** No host of either kind goes before a staying host has reread or received each of its files. A disk that cannot sync is judged like any other.

**Tests.** `a_spot_host_that_trusts_an_unread_copy_is_caught`, `no_deadline_releases_a_host_that_may_have_the_last_good_copy` and `a_host_whose_disk_cannot_sync_stays_until_its_files_are_elsewhere`.

**Cost.** The stable partners of a spot host reread what it holds, unless repair has made a fresh copy first. With three copies, a restart now has one of the other two reread.

**What remains (G5).** A host that is killed after 1 s cannot send a damaged shard that takes its link many seconds. That is G1.
