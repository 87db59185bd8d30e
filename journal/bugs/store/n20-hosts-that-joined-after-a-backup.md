# N20: restored hosts answered for those that had joined after the backup

**How it showed.** It was found by reading the fix of [A4](a4-restored-folders-vote.md). A pool of two hosts is backed up, and grows to four. The store and the first two hosts are restored while the others are away.
The leader answered for a job that had since been cancelled.

**The cause.** A leader needs no votes if every host that it knows is present, and a restored store knows only the hosts of its time.

**The fix.** If a present host is unsealed, that exception also needs as many hosts as `--expect-hosts` says.

**Test.** `restored_hosts_do_not_answer_for_those_that_joined_after_the_backup`.

**The cost.** A pool that was moved whole waits if `--expect-hosts` is too high, and says so.
