# N547: a leader stays although only a standby with as many hosts could run a job

**Open.** The job waits for as long as both cuts last. Nothing is lost.

**How it showed.** The entry of [N170](bug-n170-the-wrong-server-leads.md) named it, and the author showed it in the simulator. Of four hosts one was draining, and a job needed three. The leader was cut off from a host that trained, and the standby from the one that drained.
The job went more than 30 s without a step.

**Cause.** Servers are compared by their numbers of hosts. That order is what keeps two of them from taking turns.

**What was tried.** Two rules were thought through, and neither was built. Counting only the hosts that suit a job needs their memory, Python and health, which a leader does not know of the hosts that it lacks, so two servers could each think the other better.
Giving way once on a tie can stop a job that ran, for the sake of one that the standby cannot run either.

**Test.** `a_leader_gives_way_to_a_standby_with_as_many_hosts_if_only_those_suit_a_job` is expected to fail.

The rule of N170 that had no test now has `a_standby_that_is_not_fit_does_not_hide_the_offer_of_one_that_is`, which fails without it.
