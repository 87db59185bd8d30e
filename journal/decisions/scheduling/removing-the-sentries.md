# Removing the heartbeat sentries

`5d9de28` is the last commit that has them, in `crates/protocol/src/heartbeat/`, `crates/coordinator/src/sentries.rs` and `crates/host/src/watch.rs`.
[The earlier entry](heartbeats.md) describes how they worked.

**The problem.** Sentries relayed the heartbeats of a large pool, so that the leader heard 32 hosts instead of all of them. They took
620 lines, a flag, a JSON field, a kind of connection and four new terms. They also weakened a promise: a cut between the leader and one
relayed host could take 15 s to find, instead of 4 s. We had built them from a measurement on loopback, and had not asked what the
leader needs on real machines.

| Option | The leader's share of one core | A cut between the leader and a host is found in |
|---|---|---|
| Keep the sentries | 3.9% with 1,000 idle hosts on one machine; never run on separate machines | up to 15 s |
| **Every host sends heartbeats to the leader** | 17% in the same test; **4% on 872 real machines**, with a job running | 4 s |

These figures are from the earlier entry and from [the runs on real machines](../step/real-machines.md), which preceded the sentries. Both designs
noticed a frozen host in 3.6 to 4.0 s. The leader is far from its limit at the largest size that we aim for, so we removed the relays.

**What we give up.** The leader's work grows with the pool again, by four messages a second for each host. On one crowded machine, where the
leader competes with the hosts for cores, a longer heartbeat timeout makes heartbeats rarer, as [it did before](../step/crowding.md).

## Fault tests that went with them

No limit, timetable or seed changed. The simulator chose a seed's sentries from a random stream of its own, so every seed keeps its faults.

| Removed | Its promise | Now covered by |
|---|---|---|
| Simulator: `a_pool_with_sentries_finds_what_falls_silent` | A pool of 16 with slow first contacts recovers from five kinds of silent fault. | `a_pool_with_slow_first_contacts_finds_what_falls_silent`, with the same ten seeds |
| Sentries in half of the simulator's seeds, and in odd rounds on real processes | All promises | The same seeds and rounds, with direct heartbeats |
| `pulse.rs`: `without_a_sentry_both_ends_beat_and_a_silence_ends_it`, `an_end_that_stops_is_given_up_no_later_for_having_a_sentry`, `a_cut_that_no_sentry_sees_is_found_by_the_next_message` | A silent or cut-off peer is dropped after the timeout, and an idle one is not. | The audit's `silence_is_noticed` and `healthy_hosts_stay_up`, and the faults `HostFrozen` and `LeaderLinkCutOneWay`. The timeout is again the connection's own, which the transport's tests cover. |
| `pulse.rs`: `a_sentry_that_fails_either_end_or_both_costs_nothing`; audit: `sentries_drop_nobody_else` | One host's failure drops no other host. | `healthy_hosts_stay_up`, which is the same check with the same 11 s |
| Audit: `sentries_fail_alone` | A job does not restart when one or four hosts outside it freeze or die. | `bystanders_fail_alone`, with the same faults and waits |
| Audit: `sentry_fails_with_wards` | A job of 16 hosts goes on within 30 s when four freeze together, and takes them back. | `four_hosts_freeze_together` |
| Audit: `sentries_are_counted` | `cluster up` restarts nothing for more hosts, and everything for other flags. | `up_restarts_only_for_new_flags` |
| The timetables `third` and `large` aimed at a sentry and its wards | All promises | The same faults at the same seconds, aimed at a host of the running job and four others. A host that is cut from the leader must now also be listed as down within 6 s. |
| Audit: `sentries_are_few`; `pulse.rs`: `with_one_only_a_message_and_its_echo_travel`; the unit tests of `sentries.rs` | The leader hears at most 32 hosts. | Nothing. This described the mechanism, and is no longer promised. |
