# K8: some fault tests no longer exercised what they were written for

**How it showed.** [A review](../../decisions/project/tests-replaced.md#jobs-that-lost-their-groups) found that several jobs of the audit, and the simulator's forks, had come to run in one expert-parallel group. No fault killed an etcd member while another caught up.

**Cause.** The planner began to allow for drops, and gives such jobs one group. No test demanded its number of groups. The nemesis waits for learners before it kills a member.

**Fix.** The old tests are unchanged, and these were added beside them.

- `audit/scenarios/groups.py` runs `second/lossy` (which is also `large/lossy`), `third/lossy`, `third/short`, `fourth/wide` and `short/wide` on four hosts, with settings that give 2, 2, 4, 2 and 4 groups.
  Each demands that number from the pool's plan, loses a host with its disk, meets a frozen host, and is compared with one host. That is fewer faults than those jobs meet in their workloads.
- `forks_in_several_groups_reach_their_parents_digests_whatever_fails_while_they_are_made` repeats the simulator's forks with one group for each host, and demands that.
- `etcd_member_dies_while_another_catches_up` wipes each member in turn, and kills another as soon as the first has joined. Steps must be saved within 30 s of its return, and none may change.

All held in their first run. `audit/repeat_audit.sh` runs the scenarios.

**Cost.** About five seconds more of the Rust tests, and a minute more of the repeated audit.
