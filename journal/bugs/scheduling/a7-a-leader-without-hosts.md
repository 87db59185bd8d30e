# A7: a leader that was cut off from the hosts, but not from the store, led for ever

**How it showed.** No job saved a step for as long as the cut lasted, although a standby reached the store and every host.

**Cause.** A leader gave way only if its renewals of the lease were late.

**Fix.** A leader that has lacked half of its hosts or more for 3 s, with none arriving, writes the number that it has into the lease. Hosts without a leader call every server,
so a standby counts those that keep calling. If they are more, it offers itself as it does to a slow leader. Hosts that are simply down call nobody, so the leader then stays.

**Test.** `a_leader_that_no_host_can_reach_gives_way` in `chaos/tests/liveness.rs`.
The case that first showed it was run again on real processes, and held.

**Cost.** The lease has a new field, and a standby reads each caller's first message. A leader that keeps at least as many hosts as call the standby stays, and jobs go on with those.
