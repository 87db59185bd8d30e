# The probes for a dead link could wait for a second standstill

**Found by** `a_link_that_died_while_idle_costs_no_more_than_one_in_use`, which failed when a longer message moved the simulator's draws.

**How it showed.** A job of 80 hosts saved its next step 16.7 s after it was resumed over a dead link, where 15 s are allowed.

**Cause.** The leader probes once a step is overdue and its hosts stand still. After 6 s some hosts did a little more work, by our reading because a sender's window had given up its mark. That was just before the step became overdue, so the leader waited 3 s more for the next standstill.

**Fix.** A standstill counts for 3 s after it has ended.

**Test.** The same, unchanged.

**Cost.** An overdue job may be probed once just after it has gone on.
