# N1196: a deleted parent's returning history was removed while the fork's manifest was away

**How it showed.** An independent tester of [N1183](n1183-n1184-a-fork-while-history-is-away.md) deleted the parent, and restarted the pool with the missing disks mounted. The two hosts with the fork's manifest came up 12 s late, and by then the history was gone.

**Cause.** The repairer learns from a fork's manifest what it lacks.

**Fix.** While the newest manifest of any fork cannot be read, no history of a deleted job is removed.

**Test.** `history_that_was_away_when_a_job_was_forked_returns_to_the_fork` now has that scene too.

**Cost.** If a fork has lost that manifest for good, the history of jobs that are deleted keeps its room until that fork is restored or deleted.
