# N591: a fork was confirmed with fewer copies than it had asked for

**How it showed.** An independent tester of the core found it. A fork with `save.copies = 3` was confirmed while its step was on two disks. Those were lost at once, and the fork with them.

**Cause.** A fork made only as many copies as its parent had, and left the rest to the repairer.

**Fix.** It makes all of them before it is confirmed.

**Test.** `a_fork_that_wants_more_copies_than_its_parent_has_them_when_it_is_confirmed`.

**Cost.** Such a fork takes as long as copying its state does, and gets 503 while too few hosts are up for its copies. If the pool has too few, it is [refused](n1122-n1123-forks-that-wait-or-share-a-name.md).
