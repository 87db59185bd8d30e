# N566: a host that thawed could change the leader

**How it showed.** In an attack on the fix of [N400](n400-n401-needless-changes-of-leader.md), on real processes. Each server was cut off from one host, a job lacked hosts, and a third host was frozen for 10 s.
As it thawed, the leader gave way to a standby that was no better. That restarts every job, and changes no result.

**Cause.** The standby compared the hosts that called it with the number in the lease, and the leader took its word. A host that has thawed may answer a roll call before it notices that it was dropped,
and one that has just joined may do so before the lease counts it.

**Fix.** The leader now judges the offer itself, from the hosts that it names, as [N547](n547-as-many-hosts-but-others.md) describes. A host that claims to have a leader counts for the standby only if it counts for the leader at that instant.

**Test.** `a_host_that_thaws_during_a_roll_call_does_not_change_the_leader` in `chaos/tests/liveness.rs` failed before. The attack on real processes was not repeated.

**Cost.** None beyond that of N547. No change of leader takes longer.
