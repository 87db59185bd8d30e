# BK1 to BK8: the fixes to hand-overs and second copies broke other cases, and left some

**How it showed.** An independent tester of those fixes, a model, found them. A hand-over lost kept steps (BK1). A full disk elsewhere made a notice discard all unsaved steps (BK2). A job of one copy stalled if a second host was drained again (BK3), or had no room (BK4).

**Cause.** Unsaved steps and second copies shared the link with kept steps. A commit waited for copies that could not fit. Admission counted draining hosts, and the second copy asked for no room.

**Fix.** Kept steps go before unsaved ones, and nothing less urgent is sent beside any last copy. A job whose saved step fits on no staying host does not wait. Admission leaves out draining hosts, and the second copy needs room for four steps.

**Test.** `kept_steps_are_handed_over_before_a_step_that_is_not_saved_yet` and `a_full_disk_elsewhere_costs_partners_that_restart_no_finished_step` in `crates/chaos/tests/departures.rs`. They were not run without the fix. BK3 has `a_second_host_can_be_drained_again_once_the_job_is_submitted_with_one_copy`, and BK4 has `a_host_without_room_for_a_job_is_no_reason_for_a_second_copy`.

**Cost.** Partners that leave together lose their unsaved steps if their kept steps take over a quarter of the notice to send.

**What is left.** [BK5](bk5-a-restart-of-the-only-server.md), [BK7](bk7-a-step-left-on-a-spot-host.md) and [BK8](bk8-a-save-took-the-links-of-a-hand-over.md) were fixed later.
[BK6](bk6-the-only-voter-dies.md) cannot be fixed.
