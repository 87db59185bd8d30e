# N322: a job on two hosts is slow if every other disk is

**How it showed.** In the simulator a job ran on two hosts of four, and both other disks took 400 ms for a sync. It saved 30 steps in 30 s, in place of 175. It was the same with five and with eight hosts.
One fast disk outside the job was enough for its full speed.

**Cause.** A commit goes to three witnesses, or else in a revision to most hosts. Either way it waits for a slow disk.

**What was tried.** No code was changed. Stopping the slow hosts gave 169 steps, so the leader could treat them as absent. But most or half of the pool would then miss every commit, which is outside
[the fault model](../../../docs/internals/recovery.md#losing-the-metadata-store), and would trade lost time for a possible wrong answer.

**Test.** `the_disks_of_all_hosts_outside_the_job_may_be_slow` in `crates/chaos/tests/witnessed.rs` is expected to fail.
