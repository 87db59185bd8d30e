# G2, TC8, TE8. Three lost hand-overs, whose fixes wait as a patch

**Found by** independent testers, which were models, on real processes. All three are open. [The patch](g2-tc8-te8.patch) was made against the parent of "Use slow receivers in a hand-over, and keep steps in two racks" plus that commit, so apply it with `git apply -3`.

| | How it shows | Cause | What the patch does |
|---|---|---|---|
| G2 | Two partners get a notice just after the only server has crashed, and the job goes with their disks. | Only a leader knows where files can go. | The leader tells each host up to 32 stable *neighbours*. After a second without a leader, a leaver lists their files, and has those that stay fetch what they lack. It uses the leader's order and requests, so each joins the other's copies. |
| TC8 | A host's syncs take 10 s. Nothing is copied from it by a notice or by repair, and its drain never ends. | Every listing syncs the folder, and gets 8 s at most. | A *hasty* listing gives the sync half a second, and else marks the files as unsynced. Those are sources, and no copies. |
| TE8 | A host is being restarted when the two others get their notices, and all three exit at once. | A pool whose hosts all leave with some state is taken to be stopping. | The host with the first notice goes, and the others wait for it. |

**Tests.** Each has an expected failure in `crates/chaos/tests/releases.rs`. With the patch, all 21 tests of that file passed, but TE8's has had its timing changed since.

**Why it waits.** It changes messages, and only about a third of the simulator's test programs had run on it. It has not run on real processes, nor have the two overlaps that it adds to `--notices`. And its rule for TE8 fails `a_host_that_restarts_moves_no_shard_and_is_not_left_draining`, in which a whole pool must stop within a second. Asking that the first notice be clearly earlier than all others should satisfy both, and was not tried.

**What would remain.** A host that has not met a leader since it started has no neighbours, and slow copies are not repeated without a leader.
