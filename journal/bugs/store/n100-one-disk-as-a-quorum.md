# N100: one old disk answered for a pool that had been mostly down

**How it showed.** In the simulator, three hosts of five were down while a snapshot was taken of the store and of one host's disk. They returned, and all five confirmed a cancel. The snapshot was put back unnoticed,
and its host was the first to report. The job was shown as paused until another host reported.

**Cause.** Half of the hosts that the store's revision lists as present are a quorum too, so that a pool goes on after most of an allocation has ended. Of two, that was one.

**Fix.** Such a quorum needs two votes. One host alone can confirm nothing anyway. If the store knows of three hosts or more, no single disk can now deceive a leader.

**Test.** `one_old_disk_does_not_answer_for_a_pool_that_was_mostly_down_at_the_time_of_its_snapshot`.

**Cost.** If one host of three or more is left and the leader changes, the pool answers nothing until another host returns or the dead are forgotten. Before, it could be read.

**What remains.** Two old disks, of three that were present, are still believed. That is [N1](n1-n2-n3-outside-the-fault-model.md) among the hosts that were present, and the fault model now says so.

**Attacked.** One host also answers for a larger pool if the store goes back to when that had two, which is N1 again and is now in the fault model.
