# N547: a leader stayed although only a standby with as many hosts could run a job

**How it showed.** The entry of [N170](n170-the-wrong-server-leads.md) named it, and the author showed it in the simulator. Of four hosts one was draining, and a job needed three. The leader was cut off from a host that trained, and the standby from the one that drained.
The job went more than 30 s without a step.

**Cause.** Servers were compared by their numbers of hosts. That order is what kept two of them from taking turns.

**Fix.** A standby's offer now names the hosts that call it, with the memory and Python of those that have no leader. A prompt standby that has such a host offers itself every 3 s, even if it has no more hosts.
The leader compares both sides at one instant (`membership/standing.rs`): first by whether they have most of the pool, then by how many jobs could each run on their hosts, and then by the number of hosts.
That uses only what hosts say of themselves, the drains and the quarantine. Both servers therefore get the same order, and do not take turns.

**Tests.** In `chaos/tests/liveness.rs`, `a_leader_gives_way_to_a_standby_with_as_many_hosts_if_only_those_suit_a_job` failed before. `a_standby_with_fewer_hosts_leads_for_as_long_as_only_those_suit_a_job` fails without the new offers.
The rule of N170 that had no test has `a_standby_that_is_not_fit_does_not_hide_the_offer_of_one_that_is`, which fails without it.

**Cost.** An offer takes about ten more bytes for each host, for as long as a job lacks hosts and one is cut off from the leader. Only the 64 oldest jobs that want hosts are compared.
What one leader alone has learned, such as a full disk or the place of a file, does not count.
