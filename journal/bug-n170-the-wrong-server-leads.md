# N170: a server that lacks hosts which a job needs can lead for as long as the cut lasts

**Open.** These are two routes to [A7](bug-a7-a-leader-without-hosts.md) that its fix leaves.

**How it shows.** In the simulator, with four hosts and two servers:
1. The leader is cut off from one host, which a job needs for its `min_hosts`. The job saves no step, although the standby reaches every host.
2. No host reaches the standby, and the leader stutters. It gives way as a slow leader does, and never gets the lease back. No step was saved in 200 s.

Stopping the leader lets the other server take the lease.

**Cause.** Only hosts without a leader call a standby, so it cannot tell whether it would have more hosts than a leader that keeps half of them or more. A standby offers itself to a slow leader without knowing whether any host reaches it,
and a slow standby never offers itself.

**Not fixed.** Hosts would have to tell every server that they reach it, also while they have a leader. A rule that changes the leader without knowing that would let two servers take turns.
The present rule does not: in 40 random cuts between hosts and two or three servers, the leader never changed from 40 to 100 s after the cut.

**Tests.** `a_leader_that_cannot_reach_one_host_gives_way_if_a_job_needs_it` and `a_slow_server_leads_if_no_host_can_reach_the_other` in `chaos/tests/liveness.rs` are expected to fail.
