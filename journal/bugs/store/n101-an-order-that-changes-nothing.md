# N101: an order without an answer undid a later one that seemed to change nothing

**How it showed.** In the simulator, as a neighbour of S5. A `resume` of a paused job reaches one disk, and then every process stops. The store goes back, and that host stays away.
The owner, who got no answer, sends `pause` to be sure, and it is confirmed. When the host returns, the job runs. In the same way an earlier `cancel` undid a confirmed `resume`.

**Cause.** An order that asks for what the record already says wrote nothing, so the submission on the absent disk had the highest version.

**Fix.** Until a leader has caught up with every known host at once, it writes such an order under a new version, like any other. The generation stays, so a running job is not interrupted.

**Test.** `an_order_that_seems_to_change_nothing_is_not_undone_by_an_earlier_one_without_an_answer`, which failed without the fix.

**Cost.** While a host has been away since the leader took over, a repeated order or submission costs a swap and a revision, and gets 503 unless two hosts can store it.
