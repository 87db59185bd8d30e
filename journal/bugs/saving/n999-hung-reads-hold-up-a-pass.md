# N999: a host whose reads hung held the repairer in one pass for minutes

**How it showed.** An independent tester let a host return with surplus copies and a disk on which reads hang. Another job, whose healthy hosts had merely restarted, stayed stalled for as long as that lasted.

**Cause.** Before a surplus copy is removed, the other holders reread theirs. That took 20 s for each file on that host, and the moves of a pass had no limit on their time. Only a pass unblocks a job, or sees a new loss.

**Fix.** No move begins after 3 s, and a host on which a check has just timed out is not asked again for up to a minute.

**Test.** `a_host_whose_reads_hang_does_not_hold_up_the_next_pass`.

**Cost.** Many small moves take more passes. While such a disk stays in the pool, one pass a minute still takes 20 s. If it returns with an old revision, one pass waits up to 30 s for that.
