# N100, N103: a revision from a time when most hosts were down is believed

Both are open. They were found in the simulator, and each has a test that is expected to fail in `crates/chaos/tests/forgotten/known_issues.rs`.

**N100.** Three hosts of five are down while a snapshot is taken of the store and of one host's disk. They return, and all five confirm a cancel. The snapshot is put back unnoticed,
and its host is the first to report. The job is shown as paused until another host reports. Only one host of five has missed a revision, so this lies inside
[the fault model](../docs/architecture.md#losing-the-metadata-store) as it is stated.

The cause is that half of the hosts which the store's own revision lists as present are a quorum too. The history has a twin in which the three never returned, and the leader died with one of
the other two. A pool must go on in that twin, as it does after most of an allocation has ended. No fix was built, since any that waits here waits there too.
A restore that the seal notices is not affected, because a restored disk has no vote.

**N103.** One host of five is up, and twenty changes of the users are refused. Each makes a revision that only this host takes. The store goes back while it is away, and the others confirm a drain.
When it returns, its revision has the highest number, and the next leader takes the drains from there. In a longer form of this history, the jobs kept their orders and steps.

The cause is that a revision which was never confirmed still raises the number, as refused orders raised a job's version in W5. A leader could refuse to write a further revision while its last is on
fewer than two disks. That was not built. It would also keep a revocation, and what the leader has learned of old witnesses, out of the store for as long.
