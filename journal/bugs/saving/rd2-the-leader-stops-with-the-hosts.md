# RD2: SIGTERM for the leader ended all hand-overs, though a standby was there

**How it showed.** An independent tester of the fixes to saving, a model, found it. Two partners and the leader got SIGTERM. The hosts exited after 0.1 s of their 25 s, and their finished job was lost.

**Cause.** The leader waited only for the hosts of running jobs, and an idle host with a notice did not wait for a leader at all.

**Fix.** A leader that is stopped waits for every host with a notice, within its 20 s. An idle host waits up to 10 s for the next leader, for as long as some server takes its calls.

**Test.** `a_leader_that_is_stopped_first_finishes_the_hand_overs` and `idle_partners_whose_leader_goes_with_them_hand_over_under_the_standby` in `crates/chaos/tests/departures.rs`.

**Cost.** A leader stops 0.1 s later. A host that knows several servers, none of which is left, stops up to a second later.

**What is left.** Hosts that reach no server hand nothing over, since only a leader knows where files should go.
