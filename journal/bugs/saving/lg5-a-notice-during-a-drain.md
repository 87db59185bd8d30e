# LG5. A drain before a notice lost a job that the notice alone saved

**Found by** an independent tester of the core under faults, a model.

**How it showed.** Two partners whose step took 17 s to send were told to drain, and got their notices a moment later. The job was lost in three runs of four.

**Cause.** The repairer made two copies of each file at once, and the hand-over a third, all through the same links.

**Fix.** If all holders of some state are draining, the repairer makes one copy, and a later pass makes the others. It begins none once one of them has a notice. The hand-over joins the copies that are under way, also those with several sources.

**Test.** `a_notice_during_a_drain_sends_no_last_copy_twice` in `crates/chaos/tests/departures.rs`, which fails without the fix.

**Cost.** Draining all holders of a file takes one more pass of the repairer.
