# A hand-over was given up while a slow task held a host's thread

**Found by** `nor_does_a_notice_that_outlasts_such_a_step`, on the branch `lend-once`. That branch does not touch hand-overs, and the test passes without it.

**How it showed.** Four hosts were 200 times too slow for a while, and one got a notice of 300 s. After 15 s the leader gave up the hand-over, because its hosts were "not ready in time". The job restarted from its next saved step, and computed one step twice. No result was wrong.

**Cause.** One host never said that it was ready, most likely because its thread was still in a task that had begun while it was slow. `steer_successor` excuses that only while the job shows a stall.
Another host had got on two seconds earlier, which seems to have ended the stall, and the time of the stall had counted against the leader's patience.

**Fix.** That patience now counts from the end of the last stall.

**Test.** Slowing the hosts down for 10 to 30 s longer did not show the fault. With hosts that were 400 times too slow, 3 of 8 seeds showed it, and none with the fix. `nor_does_one_that_outlasts_the_slowest_hosts_task` has two of them.

**Limit.** A host that stays busy for another 15 s without a stall still costs the restart, since the leader cannot tell it from one that is stuck.
