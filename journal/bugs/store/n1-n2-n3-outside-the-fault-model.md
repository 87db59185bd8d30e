# N1, N2, N3: histories in which no leader can see that the store went back

**How it showed.** Each has a twin in which nothing went back, and in which the new leader sees the same store and the same disks. N1: in a pool of
five, c, d and e are down, a and b confirm a cancel, the store goes back, and a and b die as the others return. In the twin, a and b die before any
cancel. N2: in a pool of three, c is down, a and b commit, the store and b's disk go back unnoticed, and a dies as c returns. In the twin, a dies
before that commit. N3: the store and every disk that is heard are put back from one snapshot, unnoticed. The twin is the pool at the time of that
snapshot.

**Cause.** In each twin the pool must go on within 30 s, as it does when a rack or one host of three is lost, or after a power cut.

**What was tried.** Witnesses and the seal close every neighbouring case in which some disk or process differs. For N1 and N2, a leader could wait for
all but one of the hosts that its revision lists as present, or for all. The pool would then stop whenever the leader died with a rack, which breaks
the 30 s in a far more common fault. Nothing inside the pool can close N3.

**Tests.** Five tests are expected to fail. Two are N1 among the few hosts that were present at the time of a backup, or that the pool had then. They are in `crates/chaos/tests/forgotten/known_issues.rs`.

**Later.** [A majority](../../decisions/store/a-majority-of-hosts.md) has closed N1.
