# G2, TC8, TE8. Three lost hand-overs

**Found by** independent testers, which were models, on real processes.

| | How it showed | Cause | Fix |
|---|---|---|---|
| G2 | Two partners got a notice just after the only server had crashed, and the job went with their disks. | Only a leader knew where files can go. | The leader tells each host up to 32 stable *neighbours*. After a second without a leader, a leaver lists their files, and has those that stay fetch what they lack. It uses the leader's order and requests, so each joins the other's copies. |
| TC8, TC8b | A host's syncs took 10 s. Nothing was copied from it by a notice or by repair, and its drain never ended. | Every listing syncs the folder, and gets 8 s at most. | A *hasty* listing gives the sync half a second, and else marks the files as unsynced. Those are sources, and no copies. |
| TE8 | A host was being restarted when the two others got their notices, and all three exited at once. | A pool whose hosts all leave with some state was taken to be stopping. | One host goes first, and the others wait for it. It must have no state of some job, or its notice must have come 0.1 s before another. |

**What failed.** Our first rule for TE8 always let the first notice go and held the rest. A pool that is stopped by one command then took a whole notice, which `a_host_that_restarts_moves_no_shard_and_is_not_left_draining` forbids. The gap alone would miss the tester's case, whose signals come within a millisecond.

**Tests.** In `crates/chaos/tests/releases.rs`: `partners_without_a_leader_share_their_links_and_hand_over`, `partners_whose_syncs_are_slow_hand_over` and the two after it, and `if_all_hosts_leave_with_some_state_the_first_goes_and_the_others_wait_for_it`. From seed 100,000 on, `sim --notices` also kills all servers and slows the leavers' syncs.

**Cost.** Protocol 18. If all hosts are stopped together, and one has no state of some job, the others wait out their notice. `cluster down` gives none.

**What remains.** A host that has not met a leader since it started has no neighbours. Notices to all hosts in one moment are still taken for the pool's end, which is a known issue.
