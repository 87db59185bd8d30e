# N171: after a change of leader, `serving_seconds` left out the time that the change took

**How it showed.** In the simulator a frozen leader stopped a job for 4.6 s, and one that was cut off from its hosts for 11.6 s. `serving_seconds` was 0.3 and 0.8.

**Cause.** `handover::load` dated every job's interruption from the beginning of the new term.

**Fix.** A host that loses its leader during a generation tells the next one for how long it has computed nothing. Hosts that were told to stop say nothing, so the leader that stopped them
hands over the time of the fault. That counts only at the same saved step, since a store that went back may hold an old one.

**Tests.** `the_time_without_experts_includes_the_time_to_replace_the_leader` in `chaos/tests/liveness.rs` failed before. The two tests after it cover a leader that gives way, and the handover.

**Cost.** There are new fields in `Hello` and in the schedule's record. The time that is handed over is as exact as the two servers' clocks agree, and is kept for at most 128 jobs.

**Second look.** The first two tests fail if the hosts' reports are ignored. The third passed without the handover, because the host that was cut off dates the fault itself.
So `the_time_without_experts_is_handed_over_by_a_leader_that_is_killed` was added. Without the handover, such a fault is dated 12 s late.
