# N566: a host that thaws can change the leader

**How it shows.** In an attack on the fix of [N400](bug-n400-n401-needless-changes-of-leader.md), on real processes. Each server was cut off from one host, a job lacked hosts, and a third host was frozen for 10 s.
As it thawed, the leader gave way to a standby that was no better. That restarts every job, and changes no result.

**Likely cause.** By reading, the host answers a roll call before it notices that its leader has dropped it. A standby counts a host that claims to have a leader from its first call, and the leader stopped counting this one after 6 s.

**What was tried.** No fix. A standby could demand a second call from such a host, but that delays every change of leader for [N170](bug-n170-the-wrong-server-leads.md), and was not measured.

**Test.** `a_host_that_thaws_during_a_roll_call_does_not_change_the_leader` in `chaos/tests/liveness.rs` is expected to fail.
