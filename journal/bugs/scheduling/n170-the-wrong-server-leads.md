# N170: a server that lacked hosts which a job needed led for as long as the cut lasted

These are two routes to [A7](a7-a-leader-without-hosts.md) that its fix left.

**How it showed.** In the simulator, with four hosts and two servers:
1. The leader was cut off from one host, which a job needed for its `min_hosts`. The job saved no step, although the standby reached every host.
2. No host reached the standby, and the leader stuttered. It gave way as a slow leader does, and never got the lease back. No step was saved in 200 s.

**Cause.** Only hosts without a leader called a standby, so it could not tell how many would reach it. It offered itself to a slow leader regardless, and a slow standby never offered itself.

**Fix.** A leader that would give way orders a *roll call*, in which its hosts call the other servers for 5 s. It does so when it is slow, or when it is short of hosts and a standby says that some are calling it.
- A leader is also short of hosts if some job could not run even with the pool to itself. It gives way to a standby that counts more hosts than it has, even a slow one.
- A slow leader gives way only to a standby that most hosts reach. If it got the lease for having more hosts than another, the standby must have more than that one had, so two servers cannot take turns.
- A server that takes a lease which was handed to it changes its value. The first version did not, and a stuttering server lost the lease before its first renewal.

**Tests.** In `chaos/tests/liveness.rs`, `a_leader_that_cannot_reach_one_host_gives_way_if_a_job_needs_it` and `a_slow_server_leads_if_no_host_can_reach_the_other` failed before.
Four more cover a slow standby, three servers, a host that no job needs, and servers that might take turns.

**Cost.** There is a new order, and new fields in `Hello` and in the lease. During a roll call each host opens two connections a second to each standby. Every job restarts when the leader changes for one job's sake.
Servers were compared by their numbers of hosts alone, until [N547](n547-as-many-hosts-but-others.md) was fixed.

**Second look.** On real processes, a leader that was cut off from a needed host gave way within 10 s, and a stuttering one stayed when no host reached the standby. When the standby lacked one host, the lease went there and back
once, with a wait of 15 s. Killed and lossy hosts changed the leader needlessly, which is [N400 and N401](n400-n401-needless-changes-of-leader.md). A queued job that no server could run also counts as lacking hosts,
so it can cause one change to a server that has more. Each part of the fix was disabled in turn, and some test failed for all but two. `a_slow_server_leads_if_no_host_can_reach_the_other` needs only one of its two rules,
since a slow standby takes the lease back, and no test shows that an unfit standby does not hide another's offer.
That has a test by now, and the tie between two servers is [N547](n547-as-many-hosts-but-others.md).
