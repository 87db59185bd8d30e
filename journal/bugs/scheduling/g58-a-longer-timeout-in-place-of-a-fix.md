# G33, G58: a dead link held up 128 hosts for over 30 s

**Found by** our own run on machines, and measured by an independent tester, a model: experts served 57 s after one link was cut. We saw 44 s with `75726842`, of which 37 went by before the generation ended.

**Cause.** Sound links had [seemed cut at every turn](silent-links-at-a-steps-turn.md), so we had made every limit on silence five times as long from 128 hosts on. That told congestion from a cut by the size of the job, which says nothing about either.

**Fix.** A peer is now judged by what it answers, in a job of any size.

- A mesh whose link has been silent for 2.5 s asks the peer for an echo on a new connection, in full packets, as the file client already did. It gives up 6 s after the last answer of either kind, and after 21 s in any case, since a mesh cannot replace a link.
- The file client's longer patience, its second loop of retries and its second round of reads are deleted. An echo no longer takes an idle connection, which may have starved too.
- A call to a known peer has 6 s again.
- A reported link gets a probe of 3 s. The other pairs of a very large job keep their 15 s, which are spent only if one of them is slow.
- `net/src/timeouts.rs` derives these limits from the heartbeat timeout, and its tests assert their order.

On 128 machines the generation then ended 10.5 s after the cut. [The runs](../../decisions/scheduling/serving-again-on-128-machines.md) have the rest.

**Tests.** `a_silent_peer_is_waited_for_only_while_it_echoes_in_a_mesh_of_any_size`, `experts_serve_soon_after_a_link_has_died_and_the_job_says_how_soon` and `a_stable_host_whose_connections_starve_for_twenty_seconds_of_a_turn_costs_only_those`.

**Tests that changed.** Four asserted the longer timeout itself.

| Test | Now |
|---|---|
| `a_stable_host_that_gets_no_byte_for_twenty_seconds_of_a_turn_costs_only_those` | It stood for congestion with a cut of all links, which no rule can tell from a dead host in 6 s. Its assertion now holds for starved connections, and the cut stays as a test in which at most that host is left out, with the clean digests. |
| `a_very_large_mesh_waits_longer_for_a_silent_peer` | It is replaced by the first test above. |
| `a_very_large_mesh_waits_as_long_for_a_call_to_a_peer_that_it_knows` | It is deleted. `only_first_contact_in_a_large_mesh_may_be_slow` states the rule, with 64 and 128 hosts. |
| `a_late_host_is_tried_again_and_one_that_has_left_delays_no_read` | It keeps its second half. |

**Cost.** A connection that is broken for good, while new ones work, now holds up a small job for 21 s in place of 6. We first gave it 24 s, and a tester, a model, then saw 31 s without a saved step, since the file client's idle connections were broken too and cost 6 s more. That case was not run again with 21 s.

**What is left.** Nothing bounds what a receiver takes in on the mesh; the file service gives turns. Listings, the stop of a process and the watchdog still grow with the job, but they wait for hosts that are known to live.
abyss itself has not run with the 6 s, and it is the job whose turns fired them.
