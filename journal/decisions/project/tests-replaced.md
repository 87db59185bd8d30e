# Fault tests that were replaced since `ea8e7e9`

A fault test may be replaced only by one as strict. This entry compares the tests at `74487b1` with those at `ea8e7e9`. We listed the test functions that
had disappeared, and read the changes to the checkers, the scenarios, the audit's jobs and the tests below. No test was run for it. In the nemesis and the audit's
scenarios, which were mostly renamed, we read only the changed lines that have a number or an assertion.
A [second review](#the-second-review) covers the changes from `c4d6911` to `22ecc8a`. The tables below have been brought up to date with it.

## Weaker than before

| Old test | What became of it | Verdict |
|---|---|---|
| `in_any_districts_across_restarts_on_other_hosts`: in each step the busiest host has at most 1.25 times the mean load. | `in_any_groups_across_restarts_on_other_hosts` compared with the mean *before drops*. | It was weaker, and hid [a defect](#unequal-groups-and-drops). **Closed:** the old bound is back, for the groups that the planner chooses. |
| `a_member_keeps_its_seat_only_if_its_disk_is_beyond_doubt`, fourth case: etcd's log alone is put back. | The whole folder is put back, from a backup that is 2 s old. | It was weaker. **Closed:** the old case is back unchanged, with three new ones. [See below](#old-etcd-disks-that-vote). |
| `a_replica_that_has_drifted_gets_the_step_refused` changed a dense weight on one host. | `a_controller_that_has_drifted_gets_the_step_refused` changes a bias. Other new tests damage an owner's state, a restored chunk and a working copy. | It was weaker for replicas. **Closed:** `a_flip_in_any_loaded_weights_gets_the_step_refused` flips a weight in each stage and expert that one host computes with, and a second test flips one during every load. Both fail if the comparison of weights does nothing. |
| `a_lane_that_runs_ahead_is_held_back_and_blocks_no_other` | `messages_that_nobody_has_asked_for_block_no_others_and_are_bounded` | As strict about blocking. It was weaker about memory, since a link bounded only the number of its messages. **Closed:** `only_the_bytes_that_wait_for_a_receiver_count_towards_their_bound` checks a bound in bytes, to the byte. It is half of the host's memory. A peer that passes it ends the generation instead of being held back, because the step receives in any order and holding one message back could block a later one for good. |
| The audit's `pause_and_cancel_hold`: a paused job keeps its state. | It allowed `cancelled` once a cancel had been sent. | It was weaker, since the cancel might have been refused. **Closed:** only a cancel that succeeded or got no answer counts, and the self-test plants a refused one. |
| `when_a_slow_host_is_given_less`: a host at half speed sheds tokens and expert work. | The host has 0.3 of the speed. The assertions are the same. | The check of the bits is as strict. The policy changed on purpose, so a host at half speed now sheds mainly tokens, which `when_a_host_at_half_speed_sheds_tokens` asserts. **Closed.** |
| `the_newest_disk_refounds_the_cluster_and_with_none_the_hosts_rebuild_it`, and the audit's and the nemesis's losses of most etcd disks | The same faults, followed by `trimtab recover-etcd`. | As strict about data. Recovery without an operator is no longer promised. |

## As strict, or stricter

| Old test | What became of it | Verdict |
|---|---|---|
| `a_row_lost_or_repeated_in_any_exchange_gets_the_step_refused` | It moved to `accounting.rs`, with the same three damages in 16 places. | As strict. |
| `drops_equal_an_independent_recount` | It moved there too, and also covers allowances. | Stricter. |
| `hosts_take_the_places_of_one_global_queue` | It went with the scan that it tested. | Covered by that recount. |
| `drops_below_capacity_are_caught` | The same lie must now also break `DropsMatchLedger`. | Stricter. |
| Both checkers: `dropped` equals the demand beyond capacity. | It is still exact if the batch shares one capacity, as in all the old jobs. Allowances get bounds on both sides. | Stricter, since the reason is checked too. |
| The simulator's jobs with `exchange.waves`, `zones` and `district_hosts`, and the audit's | They use `parallelism.*`. Seeds draw the same faults, and the load checker is unchanged. | As strict in their checks. The placement may now choose larger groups than a job asks for, and [several jobs now have only one](#jobs-that-lost-their-groups). |
| Seed 24,747 | The test is unchanged. It failed, and [repair was made to start sooner](../scheduling/dead-links.md). | A proper fix. The seed depends on timing, and a test without a seed covers its original defect. |
| `a_pool_with_sentries_finds_what_falls_silent`, the tests of `pulse.rs` and `sentries.rs`, and the audit's checks of sentries | [The same seeds and faults, with direct heartbeats](../scheduling/removing-the-sentries.md). | As strict. Only `sentries_are_few` and its unit tests have no successor, and they described the mechanism. |
| `trimtab-chaos faults` and `trial` | [`audit/nemesis.py` and `audit/trials.py`](one-fault-rig.md) | They use the same nemesis and checker. We did not compare the ported trials line by line. |
| `every_route`, `rows_stay_in_districts` and `districts_keep_their_rows` | `every_group_size`, `rows_stay_in_groups` and `tokens_stay_in_their_group` | As strict for what remains. The routes are gone, and the rounding of a size that does not divide the hosts is no longer measured. |
| `a_one_way_cut_is_found_by_whoever_waits_and_fails_every_lane` | `..._fails_every_channel`, with the same 5 to 7 s | As strict. |
| The property in `balance/tests/plan.rs` that no host is planned above 1.25 times the job's mean | It applies to groups whose own mean is up to 1.2 times the job's, instead of 1.1. | Stricter. |
| `the_ends_of_one_link_take_turns` | `suspicion_decides_between_the_ends_of_one_link` | As strict. |
| The tests of all-to-all routes, scans, hubs, the shrinking of rows and `pace` | They went with their code. | They judged no promise about faults. |

## Two races in the tests of etcd's recovery

Both showed on a machine with a load of about 90. No assertion changed.

- The tests deleted a member's folder as soon as etcd was dead, while its wrapper could still write a seal there, so the deletion failed. They now wait for the wrapper.
- `recovery_restores_the_newest_disk...` asserts that the surviving disk lacks nothing. In three runs by hand, the leader recorded the job's end twice before the test's last
  write and once 0.6 s after it. Such a late write may reach only the two members whose disks are then wiped. In the failed run the store lacked its fifth and last revision, and the leader
  restored it, as [documented](../../../docs/operations/etcd.md#recovering-a-lost-majority). The servers are now paused from the last read of the survivor until the two are wiped.
  That made the test weaker, so two others lose the disks under live servers: `two_disks_that_are_lost_under_live_servers_and_a_live_member_lose_nothing` is the old timetable, and
  `steps_that_only_two_lost_disks_had_committed_are_restored_under_live_servers` makes sure that the survivor is behind. Both allow the repair, and no step that is lost, changed or shown lower.

## A job whose two hosts were both away

On a machine with a load of 110, the audit's workload `short` broke `recovers`: a job saved nothing for 41.6 s. The timetable kills `h1` and freezes the leader at second 14, and cuts off `h2` from second 20 to 52.
The first short job gets just those two hosts at about second 10. On an idle machine it is done by second 14, and under load it is not. Both its copies are then away before a new leader
has finished its first inventory, and waiting for them is what we promise.

So the check was wrong for that one job. The timetable is unchanged. It now notes those moments, and seconds 20 to 52 are left out for a job that was shown on exactly those two hosts when the first failed. Such a job
is not excused if it saves a step on other hosts between seconds 14 and 20. It must still go on within 30 s of their return, and every other job is judged as before.

In the same run one job saved only 98 steps, so the self-test's lie about a window of 100 had no window to spoil. The lie now repeats the last step until there is one.

`a_large_drop_log_is_spread_over_the_hosts…` measured the disks as soon as the job was done, and once found 518 kB on a host when no other had over 395 kB. Partners hold the same files, so the rest was
merged files that were yet to be removed. It now waits for the same bound.

## Unequal groups and drops

The deal was fixed in `7a909a0`, with a new test of unequal groups over many steps, and [the planner now allows for drops](../step/placement.md#what-failed) in single steps. The rest of this section describes the code before these fixes.

Capacity is spent in the order of the microbatches, so the late ones lose most. `deal_microbatches` rotates the group that starts the deal, but a group that takes fewer
microbatches always takes early ones. We copied the deal into a script, and assumed that early microbatches are kept whole and late ones are dropped. These figures are the
busiest host's load over the mean in 100 steps, for which we promise 1.3. They are from that model, and not from a run.

| Hosts in each group | 80% of the assignments kept | 70% | 50% |
|---|---|---|---|
| 2 and 2 | 1.00 | 1.00 | 1.00 |
| 2 and 3 | 1.25 | 1.25 | 1.25 |
| 1, 1 and 2 | 1.25 | **1.33** | **1.34** |
| 1 and 2 | 1.25 | **1.43** | **1.50** |

Rotating the microbatches' numbers by an offset that changes with the step, instead of rotating the groups, gives at most 1.01 in the same model at 70% and 50%.

## Old etcd disks that vote

We promise that a node with an old disk catches up before it votes. [Two kinds of restore](../launcher/etcd-public-interfaces.md#recognising-a-copy-without-etcds-files) broke that
promise: files that are put back inside `data/`, and a backup from the member's last second. The hosts' register still repairs a write that is lost in this way.

| Possible fix | What it covers |
|---|---|
| Always rejoin as a learner if the others have a majority. | It misses the dangerous case, in which they have none. |
| Keep the Raft index from etcd's `Status` call in the seal, and compare it in a private start. | Files inside `data/`, unless they are from the last half second. It adds a start of etcd to every restart. |
| Distrust the disk if any file under `data/` changed more than about 2 s after the newest seal. | Both kinds, unless the restore follows the member's end within those 2 s. It needs no knowledge of etcd's files. |

We built the third, together with a check for backdated files that needs no delay. `an_old_or_empty_disk_cannot_outvote_a_confirmed_write` now also restores `data/` alone and the log alone,
and the test of ids has a backup from after the last seal. Plain `cp` still passed, so we later built [the second as well](../launcher/etcd-public-interfaces.md#old-files-with-new-dates).

## The second review

A reviewer who wrote none of the changes read those to the audit, the simulator, the crates' fault tests and `bench/bit_flips.py`. To see past renames and formatting, we compared the audit's
syntax trees and the simulator's tokens. No existing seed or timetable had changed, and the only limit that changed is the size of a request. We did not review the tests that are wholly new, such as those of the
sandbox and the PyTorch engine. A verdict comes from reading unless it names a run.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `bench/bit_flips.py` no longer flips rows that were looked up in the embedding. | Yes. It was meant to flip weights, and hit activations with the same bytes. [Integrity](../../../docs/operations/integrity.md) had already listed those as not covered. | As strict about weights, since the table is still flipped and only an address outside it is skipped. It is narrower than before, and its failure was a real wrong digest: **a bit that flips in an activation can still change a saved step.** |
| `flipped_weight.rs` flips a weight at its first use, and no longer at its first checksum. A load that nothing uses must leave the digest unchanged. | Yes. It depended on a first checksum, which the step no longer takes. | The two tests together are stricter, because the second demands a refusal for every load, used or not. With the comparison disabled, both failed at the first load. |
| The step's fixture plans groups as if nothing were dropped. `in_any_groups_across_restarts_on_other_hosts` runs both plans, and has the old bound of 1.25 for the real one. | The bound before drops was too weak. | Stricter. The fixture keeps the small groups that the tests had. With the planner's allowance removed, the test failed at 1.99 times the mean. |
| `recovers` excuses a job whose two hosts are both away. | Yes. No job can go on while every copy is away. | **It was weaker than it had to be,** since it also excused a job that had already moved. In a made-up record, such a job stalled for 36 s and passed. **Closed** in `3910ebd`: that record now fails. So do a stall on another pair, and one of 31 s after the return. |
| The self-test's lie for `hosts_level` repeats the last step until there are 100. | Yes. With fewer steps it planted nothing. | As strict, and the checker is unchanged. On a real record cut to 98 steps, the lie was caught. On such a record the audit itself judges no window of that job, as before. |
| The test of the drop log's spread waits for its bound. | Yes. It raced with the removal of merged files. | The bound is the same, and a log that stays uneven still fails. Neither version bounds the peak. |
| Two tests lose two etcd disks under live servers, and wait for a member's folder before the recovery command. | They are additions. | They restore the old timetable and add a survivor that is surely behind. The wait removes no fault. `assert_no_leader` is stricter, since it now watches only once the lagging member listens. |
| A link bounds the bytes that nobody has asked for. | It is an addition. | Stricter. With the bound disabled, the test failed. No test follows an overrun as far as the job's failure. |
| A refused `cancel` no longer excuses a paused job. | Yes, it was too weak. | Stricter, and it has its own lie in the self-test. |
| `security.rs` and the audit's `intruders` send just over 2 MiB, instead of 600 kB, to get a 413. | It became wrong when the documented limit rose from 512 KiB to 2 MiB, so that a request can carry a job's code. | As strict. Both bodies are closer to the new limit than the old one was to the old limit. |
| The audit computes capacity with exact fractions. | Yes. A float could round it up by one. | As strict. The comparison is still exact. |
| `segments_tile_every_queue_in_whole_chunks` adds up the hosts' loads itself. | It read an index that was removed. | As strict. |

### Jobs that lost their groups

The planner's allowance for drops (`b6024f9`) changed no test, but it gives one group to an unsteered job with few microbatches, even if the job asks for more. So some fault tests went on passing
without exercising several groups. We called `Parallelism::choose` with and without the allowance, for equal hosts of one thread on separate machines. The pool's real hosts may give other numbers for jobs that ask for no size.

| Job or scenario | Groups before | Now | State |
|---|---|---|---|
| `four_hosts_freeze_together` | 4 | 1 | **Closed:** `one_host_of_each_group_freezes` has 4, and 3 after the fault. |
| `drops_come_and_go` and `drops_come_and_go_between_saves` | 2 | 1 | **Closed:** `drops_come_and_go_in_groups` and `drops_come_and_go_in_groups_between_saves` have 2. |
| `third/lossy` | 2 | 1 | **Open.** `parallelism.microbatch_tokens = 400` would restore them. |
| `third/short` | 4 | 1 | **Open.** `balance.controller = "steer"` would restore them. |
| `fourth/lossy` | 3 | 1 | **Open.** `parallelism.microbatch_tokens = 768` would restore them. |
| `fourth/wide`, once it has lost a host | 2 | 1 | **Open.** It keeps its 3 groups on all six hosts. A capacity factor of 1.1 would restore the rest. |
| `short/wide`, `second/lossy` and `large/lossy`, on all their hosts | 2 | 1 | **Open.** They ask for no size. `short/wide` still has 2 groups on two hosts. |
| The simulator's `fork.rs`, in seeds that draw the last variant | 2 or 3 | 1 | **Open.** Its capacity factor is 0.6. |

The rows that are marked as open have since got [tests of their own](../../bugs/project/k8-fault-tests-in-one-group.md). The three new scenarios held in their first run, and the old ones remain. No scenario asserts its number of groups, except `rows_stay_in_groups`, so a later change to the planner could do this again.
The comments in `third/lossy.toml` and `third/short.toml` still describe the groups that they ask for. `fifth/wide`, which is new, asks for two groups and gets one on its five hosts.

All six of the simulator's variants keep their groups in the sweeps. So do the `wide` jobs of `first`, `second`, `third`, `large` and `tide`, and `heavy_drops_in_unequal_groups`.

## The audit's own corrections

These were read by somebody who had not made them. The checker's capacity in fractions is the documented formula, and stays an exact comparison. `intruders` sends one byte more than the documented limit.
`fourth/lossy` and `fifth/wide` have smaller microbatches, which gives them back the several groups that they were written to test, with the same faults, seeds and limits.
The other jobs that are listed above as having lost their groups still run in one.

## Killing one etcd member while the others catch up

A round of `audit/nemesis.py` failed with no progress for 30 s after `StoreMemberKilled`. Five seconds earlier it had rolled back all three disks, and two seconds earlier the store had been
started anew from one of them. The nemesis then killed that member while another was still a learner, so no majority was left. It had meant to kill "a member whose loss leaves a quorum".
A member must not vote before it has caught up, so the system was right to wait, and the test was wrong to expect steps.

Before that one fault, the rig now waits until every other member whose disk was replaced votes. If that takes over 30 s, the round fails, which is a new check. The seeds, the faults and the limits are the same.

The first version waited before every fault of a single member. An independent review found that too wide, because a second *disk* lost during the catching up is a case that the pool must recover from.
It also asked for a fault that kills a member during the catching up, and expects steps only once it is back. That is now [a scenario](../../bugs/project/k8-fault-tests-in-one-group.md).

A second review found that the wait also removed one valid case, which a round used to meet by chance: killing the learner itself while the other two vote. The wait now leaves out the member that is to be killed.
Its worry about overlapping faults does not apply, since only the simulator overlaps them, and it does not wait.

## The simulator's capacity in integers

The history checker in `trimtab-chaos` worked the capacity out in floats, as the system did, so both made 881 of a factor of 1.1, 12,800 tokens, top-2 and 32 experts. The documented formula gives 880.
The checker now uses integers, by another route than the system's. It is still an exact comparison, and no seed, fault or limit has changed.

## Tests that reach into a host's process

A job's work [moved into a child of the host](../scheduling/job-process.md). Three tests looked for it in the host itself.

- `weights_flip_in_memory` and `weights_flip_between_saves` in the audit, and `bench/bit_flips.py`, now stop the job's process and flip the bits there. The host's own memory holds no weights.
  The audit still demands that every flip found its place, that the server's log tells of flips, and that the digests are unharmed.
- The first run of that scenario then failed: four flips, in one or two places each, changed nothing and were never noticed. It took the first fragment of the weights that it found, and freed memory
  holds a copy or two of fragments that the host does not own. A count of all fragments, on this version and on `e16754d`, showed such strays beside others with three to twelve places. It now flips the
  fragment with the most places, still one on each host.
- `test_workers_that_are_killed_cost_steps_and_nothing_else` kills a host's descendants by their depth. The job's process is now the first, so the test kills one more, and still reaches all that it did.
- `launcher/tests/allocator.rs` tested that a compute thread which asks for too much is put to sleep, and that its memory is written off. Both mechanisms are gone. It now tests that the
  process ends, for one huge request, for many small ones, and for one made under a lock. `a_job_that_takes_more_memory_than_estimated_fails_alone` is unchanged.

`bench/emulate.py` stalls a whole process group, so that it still stalls the computation.

## Rerouting became the default

A job that names no `balance.overflow` now reroutes, and would have left the tests of drops with nothing to see. These jobs got `overflow = "drop"`, which is what they did before: the simulator's six
variants, the job of `crates/train/tests/step`, the coordinator's cluster test, the end-to-end tests of a growing drop log and of moved disks, `same_digests.py`, the lossy job of `test_own_models.py`, and in `audit/`
the nemesis, every `lossy` and `wide` job but tide, and the scenarios that count drops. No seed, fault or limit has changed.

The `short` job of the workload `short` never filled an expert, so it got a capacity factor of 1.0, with which it reroutes. Other jobs keep their files and so now reroute. Among them are the audit's `short` jobs, tide, and the tests with a capacity factor below 1, which both reroute and drop. For such a job the audit no longer knows
each expert's drops from the job file, and checks instead that at least the demand past capacity was rerouted or dropped, and nothing if there was none. The `short` jobs' two lists must also equal those of one host.
The history checker in `trimtab-chaos` stays exact: with the rerouted assignments that it received, each expert took at most its capacity, and all of it if it refused any. Three new variants of the simulator reroute.

## A full disk stalls a job, where it used to fail it

Three tests demanded that a job which outgrows its disks *fails*. It now must not, so each demands instead that it gives up its hosts and says that it waits for disk space. Their jobs, disks, seeds and other checks are unchanged.

| Test | Now demands |
|---|---|
| The simulator's `a_job_that_outgrows_its_disks_waits_and_leaves_room_for_another` | It has no hosts, has not ended, and gives that reason. The other job has had no recovery, and no disk is over four fifths full. |
| `isolation::a_job_that_drops_more_than_estimated_stalls_before_it_fills_a_disk` | It is `stalled` with that reason. Its neighbour has had no recovery, a later job ends on the same hosts, and it verifies. |
| The audit's `disk_limit` | It is `stalled` with that reason, and its saved steps equal one host's. |

The unit tests of `disk_limit.rs` lost the two cases about whom to blame, with the rule that they tested. The simulator's hosts now seal their records about every ten steps, so every seed also seals, moves and repairs such files.

## Tests that went with removed keys and formats

[Twelve job keys and one saved format were removed](fewer-parts.md). `a3b4286` still has these tests.

| Old test | What covers its promise now |
|---|---|
| The audit's `short/wide` and `fourth/lossy` had `capacity_scope = "partition"`, so their drops were checked between two bounds. | The same jobs, partitions, seeds and timetables with one capacity. Each expert's drops must now equal its demand beyond capacity exactly. |
| The history checker's `a_partition_drops_only_beyond_its_allowance` | `an_expert_drops_exactly_its_demand_beyond_capacity` plants one drop too few, one too many and a wrong reason. The checker has one exact rule in place of two. |
| The cases with `partition` or `counts` in `drops_equal_an_independent_recount`, `a_token_affects_nothing_before_it`, `it_is_the_same_on_any_number_of_hosts` and two tests of restarts | Each has the same case with the rule that remains. |
| `initial_weights_go_into_no_folder_that_another_has_prepared`, and the second half of `a_dry_run_writes_nothing_and_initial_weights_stay_their_owners` | The server no longer writes into a data folder. `weights_that_an_earlier_version_exported_for_one_job_are_not_for_another` refuses such a folder to everyone, also through a link, and `a_dry_run_writes_nothing` remains. |
| `a_job_starts_from_the_very_step_that_it_names`, for `init.job` | Python's `test_a_job_starts_from_another_jobs_kept_step_on_any_number_of_hosts` uses `export` and `init.path`, and `test_bad_input_names_the_key_or_file` has the step that is not kept. |
| The hostile jobs of `test_sandbox.py` were first sent with another job's `model.digest`, which had to be refused. | That request is still sent and still refused, since no job file may set the key. The server now computes the digest. The attacks are unchanged. |
| The two tests of `old_version.rs`, for the job that `ea8e7e9` saved | That promise is withdrawn. They still run for `e16754d`. `a_format_that_is_no_longer_read_names_the_commit_that_reads_it_and_keeps_its_files` checks the error, and that no file of the job is deleted. |

## The third review

A reviewer who wrote none of the changes, and had not read the runtime, went through every change to a fault test from `e16754d` to `d0397a4`. That covers the five sections above, the diffs of `audit/`, the simulator and
the crates' tests, the test functions that had disappeared, and new tests that were changed again after their first commit. A verdict comes from reading unless it names a run.
**No existing seed, timetable or limit had changed.** The nemesis on real processes draws its old faults in the old order, and the slow ones after them.

### Weaker than before

Most of these tests had not been edited. They lost their reach when a job's work moved into a child of the host.

| Test | What was lost | State |
|---|---|---|
| The audit's checks of a job that reroutes | They held only a lower bound on the total, where each expert's drops had been exact. The comparison with one host could not see an error that both make. | **Closed.** `rerouting_is_exact` reads both lists and is exact for each expert. It has two lies in the self-test. |
| "Every sandbox of the job is killed" in the workload `fifth` | It killed a host's first descendant, which had become the job's process. | **Closed.** It kills the sandbox again, and `sixth` kills both. |
| `four_hosts_freeze_together`, `one_host_of_each_group_freezes` and `trials.py recovery --silently` | They stopped the host alone. Its child went on computing, so no peer fell silent in the middle of an exchange. | **Closed.** They stop both, and the two scenarios held. |
| `no_process_outlives_it`, and the audit's two checks that `run` and `cluster down` leave no process | They looked for listed processes, or for those that name the cluster's folder. A job's process is neither. | **Closed.** They also watch the hosts' children. |
| `rows_stay_in_groups` | It counted the sockets of hosts, and the rows now leave through their children's. It could no longer pass. | **Closed.** It counts both, and held. |
| `weights_flip_in_memory` and `weights_flip_between_saves` | Choosing the fragment with the most places was right, since the old choice flipped freed memory. But the longer search kept a busy host stopped for over 4 s, so it was dropped and its flips were never used. A variant with a gradient log failed so, for lack of flips in the log. | **Closed.** It searches resident pages only, and without the old cap of 128 MiB for a mapping. |
| The simulator, the coordinator's cluster tests and the faulty host of `integrity.rs` | They run the job inside the host, and not in a child as the program does. Handing over sockets and killing the child are outside them. | **Open.** Only real processes cover that: the nemesis, `job_process.rs` and the audit. |

### As strict, or stricter

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| Capacity in integers in the simulator's checker | Yes. It shared the system's error. | Stricter. |
| `bench/bit_flips.py` and `test_workers_that_are_killed…` reach the job's process. | They had become wrong. | As strict, and the second has one more kill. |
| `allocator.rs` | It tested a mechanism that is gone. | As strict. It adds many small requests, and one under a lock. |
| `overflow = "drop"` in the old jobs; a capacity factor of 1.0 in `short/short` | No. The key keeps them as they were. | As strict. The simulator's seeds still draw among the six old variants, and it now refuses to start unless just the three new ones reroute. |
| The simulator's checker with rerouting | No. | As strict. It is still exact for each expert, and five planted lies fail. |
| Three tests demand a stall where they demanded a failure. | They had become wrong, since the promise changed. | As strict. `disk_limit` now waits until the step has stood still for 15 s, which admits no job that goes on. `isolation` has gained a stage in a full pool. |
| The unit tests of `disk_limit.rs` | Two tested blame, which is gone. A third was renamed, which was not listed. | Its bound is the same on small disks. On large ones the documented reserve fell from a quarter to a sixteenth, and the test follows it. |
| `ef71d5b` keeps a slow fault on for at least 6 s, with two steps due every 30 s. | Yes. A fast job passed before the fault had held anything up. | Stricter, and it draws no random number. The recovery time that the nemesis prints for a slow fault starts after those seconds, so it leaves out the stall. The limit does not. |
| `ab6f510` lets `a_job_whose_data_hangs…` accept a second reason (not listed). | It had become wrong. That commit added the reason. | As strict. The state, the other job and the hosts are checked as before. |
| `a08de0c` splits a test of budgets in two (not listed). | No. | As strict. Both assertions remain, with the same 1,100 tickets. |
| `c06b8e0` queues 1,990 hostile jobs in place of 1,000. | No. | Stricter. |
| `only_a_thread_that_neither_runs_nor_wakes_has_hung` went with the watchdog (not listed). | It tested a mechanism that is gone. | As strict. `a_job_goes_on_without_a_host_whose_computation_hangs` and the audit's `data_hangs` are unchanged. |
| `hostile.rs` no longer excuses a writable `/proc`. | No. | Stricter. |
| The golden digests and `units.rs` | The numerics version rose with them. | As strict, with one more digest. |
| The checks that went with `capacity_scope`, in both checkers | They had become wrong. | Stricter, since two bounds became one equality. |
| The tests that went with `init.job`, with the digest in a job file and with `ea8e7e9`'s format | They tested what is gone. | As strict for what remains. The hostile jobs keep their attacks, steps and timeouts. |
| `a_manifest_that_an_older_version_wrote_is_read`, `every_weight_and_moment_reaches_its_new_place` and `allowances_add_up_to_the_capacity` are gone (not listed). | They went with their code. | They injected no fault. |
| The tests that moved with the crates, and those of `cost.rs`, the scheduler and the register's accounts | No. Their interfaces changed. | As strict. The inputs and the expected values are the same. |
| Seeds 39, 128, 3,492 and 1,000,156 failed with a gradient log. | No. | The system was fixed, and the seeds were added as regressions. |

The nemesis on real processes never inflicts `SlowDelayedLink`, and skips `SlowLossyLink` where `iptables` is missing, which `./test.sh` now installs. Its table of landed faults shows which ran.
`a_slow_disk_that_only_keeps_copies_is_given_up` passes in the simulator on `3d2bfbc`, where the audit's scenario for the same fault fails. It lacked the scenario's layout, which `a_host_that_already_keeps_copies_takes_over_those_of_a_slow_one` now has.

### The reviewer's own replacements

Two new checks of the audit were changed after they had failed. Somebody who did not write them has checked both. The second is as strict: it excuses only a step that no client had seen.
The first was weaker, because the promise had been withdrawn where the system should have been fixed. The system now probes the other hosts first, and the check again allows no try at all, for 55 s.

| Check | Why it was wrong | What it demands now |
|---|---|---|
| `hang_follows_a_job`: the job takes no hosts (`a406402`). | The documents withdrew that promise, so this is weaker by just that much. | At most one try on the hosts that the job has not met, watched for 55 s in place of 10. |
| `floods_are_answered`: no 404. | Asking for the drops or the check of a step that is not saved yet rightly gives one. | The same, unless no client had been shown that step when the request was sent. |

## Two tests whose fault was not the one that they meant

- `test_a_stock_model_saves_the_same_steps_while_a_host_and_a_worker_are_killed` ends by demanding that its job dropped something. It trains on this journal, and after an edit the job dropped nothing at a capacity factor of 1.01.
  Its digests were equal. It and the test of rerouting beside it now have a factor of 1.0, at which any unevenness overflows. Their kills, seeds and assertions are unchanged.
- The audit's `sixth` made an old disk with a copy that it did not sync, and a later power cut emptied 210 of those files. With another disk taken away, two rebuilds of 312 then failed. It now syncs the copy, as `fourth` does.
  No file that trimtab had written was lost. But a host did trust a folder that somebody had restored without syncing it. [That has since been fixed](../saving/restored-folders.md).

Somebody who did not write it has checked each of these changes.

| Change | Verdict |
|---|---|
| `64e77c9`, the capacity factor of 1.0 above | As strict as before. |
| `8bf0096` has `hang_follows_a_job` allow no try at all, for 55 s. | Stricter than both earlier versions. |
| The refactor of the simulator's `slow.rs` | It changes nothing. The old case keeps its six hosts and its wait of 0. |
| `b61886d`, the audit's `enough_copies` | Unchanged where every step is saved. Otherwise an uncommitted save no longer stands in for the shown step, which is stricter, and the allowance for merged history now names the next saved step. |

## Tests that changed with the fixes of Y1 and Y19

Somebody who wrote none of these changes has compared each with its form at `4fcd48e`.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `choices_match_masking_and_a_stable_sort` draws the rule for ranking groups. | No. It knew one rule. | It gave the old rule half of its cases. Each case now tries both rules, so it is as strict for the old one. |
| `LISTED_WRITES` ends with `torch._foreach_mul_`. | No. | Stricter. Halving is exact, so it hides no earlier write, and the values must still equal the eager ones bit for bit. |
| `class_table.py` also tries a family's published routing. | No. It was incomplete. | Stricter. The first try is unchanged, and a failure of the second fails the row. |
| The outside review's case for Y19 still fails, with 3.07 against 3.10. | Yes. It fills the experts from `torch.randn`, whose draws differ in a large model, as documented. Without the multiplication the norms are 6.14 and 6.21. | The deferred values are exactly half of those without it. With values that are not random, eight `_foreach` writes equal the eager ones bit for bit, and two are refused. `LISTED_WRITES` is stricter than a comparison of norms. |

## Tests that changed with the fixes of the commands

Somebody who did not write these changes compared each with its form at `4fcd48e`, by reading.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| Two cases of `test_s3_data.py`, a refused connection and a server that never answers, demand a failure that is not `BadInput`. | Yes. They demanded status 2 for an outage, which [C19](../../bugs/data/c19-resume-while-s3-is-down.md) is, and commands.md gives 1. | As strict. The words of each error, and that no folder is left, are checked as before. |
| `beyond_loopback_there_is_only_tls` starts a host and gives `--expect-hosts 1`. | It had become wrong. A server needs that flag, and lists no users before its hosts have reported. | As strict. Its four assertions are unchanged. |
| `machines.rs`, `kubelet.py`, `test_s3_data.py` and the audit's launchers give the number of hosts. | They had become wrong, since a server no longer starts without it. | As strict. Each gives the true number, and no fault, limit or assertion changed. |
| The test in `recent.rs` passes a fork's step of 0. | No. The function has a new argument. | As strict. The inputs and the expected values are the same. |
| The fixture of `test_tracking.py` passes an id on, and trains on fixed text. | No. | As strict. The id is `None` in the old tests, whose assertions are unchanged. |

## The nemesis's demand for racks, and the test of retention

Somebody who did not write them has compared both with their forms at `4fcd48e`.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `demand_health` also demands that the newest two steps lie in as many racks as they can. | In part. It went on to destroy a whole rack while a step that was saved during the other's absence still lay there alone, which no system survives at every moment. But the system also left such steps alone for good, and that was fixed. | It checks more, and no old limit, assertion or seed has changed. It delayed the next fault in 3 of 690 demands that we timed, by at most 9.75 s. With the demand taken out, the fixed system passes seeds 0 to 119, 1009062, and 1210835 with `--dead-links --gradient-log`, so it hides no failure of those. Its limit of 300 s is loose, but `copies.rs` allows 2 s for the repairer and 8 s for new saves. The seconds that it now spares are [N124](../../bugs/saving/n124-rack-lost-as-another-returns.md), which has a test of its own. |
| `a_file_outlives_its_last_step_and_its_readers` in `retention.rs` | No, but the function that it called is gone. | As strict. The file's last step is still 5, now worked out by the code under test, and the three assertions have the same steps and pins. |

## Tests that changed with the witnessed records

Somebody who did not write the first five changes has compared each with its form at `4fcd48e`.

| Change | Verdict |
|---|---|
| Five unit tests of `register/staleness` were replaced. | They were not wrong, but tested guesses that are gone. The new ones ask for two witnesses with or without a known loss, and for both holders in a run of an older version, which is stricter. A step that was only begun is no longer doubted. The simulator's `old_store.rs` still demands that no shown step goes back in those histories. |
| `after_a_loss_a_job_on_two_hosts_goes_on_with_one_only_if_the_other_is_forgotten` gives its third host an old disk. | The old form demanded the stall that is A8. Its assertions are unchanged, and now hold for a disk that cannot be trusted. |
| `a_job_never_takes_up_the_steps_of_another_that_had_its_id` expects the submission to be refused. | That is stricter, but no longer reached the check of a job that was accepted. `another_job_never_takes_up_steps_that_return_without_their_record` now makes the old assertions. |
| The planted bug `SweepsWithALapsedLease` also switches the hosts' fencing off. | Either guard now stops the sweep, so a bug must remove both to show. The test's script, seeds and demands on the system are unchanged. |
| The 45 tests that came with the reports of S1 to S13 and W1 to W7 were renamed. | Each is there with the same body. Three helpers gained a parameter or were split. |
| The helper of the simulator's `old_store.rs` crashes at the first step from 7 on that a client sees. | It waited for one exact step, which a busy client skips. The disk and the store still go back by exactly as many steps, and the seed and assertions are unchanged. On 12 other streams the fragile test passed, and in one of them the client skipped five steps. Somebody else has since read it, and finds it as strict. If the client skips no step, it takes the same copies at the same instants. Otherwise it still asserts that the one disk has the shown step and the other lacks it, and a missing copy fails the test. |

## Tests that changed with the fixes of hangs and stalls

Somebody who wrote none of these changes compared each with its form at `4fcd48e`, or with its first form if it is newer.

| Test | Was the old test wrong? | Verdict |
|---|---|---|
| `the_disk_estimate_covers_the_loss_of_any_host`: in its slow cases, hosts answer while they compute. | In part. Its stops of 3 s were further faults, and [it failed on other streams](../../bugs/step/n70-the-disk-estimate-after-a-loss.md). It passes on its own. | **Weaker in one respect.** Both forms were run: the old slow cases reach 0.9999 of the estimate, and the new ones 0.80. The new unit test adds up the fullest case, so it guards the estimate. Nothing now runs that case, so hosts that kept more files while the repairer is late would pass. |
| `kills_and_the_faults_of_hosts_are_not_errors_of_the_code` | Yes. It demanded L10, that eight kills on one host fail a job. | As strict. Kills on two hosts still fail it at the eighth, and twenty on one host must not. |
| L17's `a_slightly_slow_link_is_not_blamed_when_all_hosts_slow_down_alike` became a unit test of `cost.rs`. | It was not in `4fcd48e`. It is expected to fail, and did so only on some streams. | It shows the same cause without chance. It no longer covers how the symptom is found, so a fix of L17 should bring the simulated form back. |
| `a_removal_that_the_network_holds_up_does_not_take_the_files_of_the_next_attempt` counts no partial files. | It was not in `4fcd48e`. Its first form took a partial file that went away for a loss. | As strict about whole files. It still ends with `verify`, and must still catch its planted bug. |
| The audit's `recovers` | Yes. Any pause began the 30 s anew. | Stricter, since only the paused time is taken off. It has one new excuse, for the 33 s of `seventh` in which one holder is destroyed and the other's reads hang, and only if the job was on both and said so. |
| The audit's `step_in_doubt_for_long` | Yes. It allowed a second `saved_at`. | Stricter. Its timing is unchanged. |

## Tests that changed with the fixes of rounding and of the hosts' loads

Somebody who did not write these changes has compared each with its form at `4fcd48e`.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `without_spill_and_with_threads` | Yes. It demanded no spill of seven experts on five hosts, which is a load of 1.43 and breaks the promise of 1.3. | As strict. It demands no spill on four hosts, where the same job with spill does spill, and compares the digests on both four and five. |
| `golden_digest`, now `golden::digests` | It was too weak, since it missed changes of bits. | Stricter. The three old jobs and their digests are unchanged, six jobs are new, and all run on every vector path. The digest of the new job with Muon was replaced once more before version 6 was released ([N130](../../bugs/arithmetic/n130-muon-small-gradients.md)). |
| `units.rs` | No, but it named version 5. | As strict. The digest is the same, and it still fails if the version or the units change alone. |

## The audit's own changes during the fixes of `4fcd48e`

A second auditor, who wrote none of these, checked each against the documents.

| Change | Verdict |
|---|---|
| `7f692a4` lets two overlapping revocations of one user both answer 204. It was made after seeds 5024, 5027 and 5028 had failed, and also decided 5045. | The old check was wrong. No page says that one of the two gets 404, and P120 and P27 hold either way, since the user is revoked when each answers. **But the replacement was weaker than it had to be.** It also passed two such answers for a user who was not there, which could hide a revocation that had been undone. **Closed:** each must now have met the user while it was under way. Two new lies test this, of which the replacement missed one. The judge catches all 15 in the record of seed 5027, and the four records have no finding about a user. |
| `331e4b7` has `lossy_host.py` wait for the first saved step before its host loses packets. | As strict about the fault. The share, the 100 s and the limit of 30 s are the same, and the 10 s before them are still waited. The script had needed the job to have hosts by then, which is no promise, and now allows two minutes for the first step. |
| `533833f` brought `orders.py` into the project, and gives every pool `--expect-hosts`, which half of the seeds below 1000 had lacked. | The old form cannot run, since a server now refuses to start without that flag. The faults and the judge are the same. The draw for the flag is kept where another followed it, so seeds keep their pools. |
| `c78d7a1` adds the faults `disks` to `orders.py`. | Stricter. The other kinds draw the same numbers as before. |
| `3593bb2` changes `recovers` and `step_in_doubt_for_long` (K7). | Stricter. A pause no longer restarts the 30 s, and the step must keep its record. `recovers` has one new excuse, for the 33 s of `seventh` in which no copy can be read, and only if the job said so. The pause had excused that stretch before. |

The second auditor's own scenario `changed_data_is_never_trained_on` at first looked for a host's name in a job's log, and failed. P43 promises each start, which the log gives with its number of hosts, so it now looks for that.

## Tests that changed after `570433e`

Somebody who did not write these changes has compared each with its form at `570433e`.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| The known issue `K3` copies only the `.wal` files. | No. It showed a bug that is now fixed. | As strict. The old case holds, and `a_backup_of_a_members_last_moment_cannot_outvote_a_confirmed_write` keeps it. The new case shows what remains. |
| K2's `steps_survive_a_loss_of_power_in_the_moment_of_a_restore_under_running_hosts` | No, and it is unchanged. | It is still expected to fail. The simulator has no watch, so it says nothing about the fix. **No test showed that a host uses the watch. Closed** by `a_host_syncs_a_restored_file_without_being_asked`. |
| N110's `a_folder_that_an_earlier_version_wrote_for_another_pool_brings_no_user_along` and N124's `a_rack_may_be_lost_two_seconds_after_another_has_returned` | No. | As strict. Each lost only its `should_panic`. |
| The known issue `N145` became `a_link_that_is_changed_after_the_submission_leads_neither_a_host_nor_an_export_out_of_the_roots`. | No. The old case holds. | Stricter about reading, but **it no longer compared the refusals** for a file outside that exists and one that does not. **Closed** by `the_refusal_of_a_bound_job_does_not_tell_what_lies_outside`. |
| `a_stranger_can_do_nothing_and_a_user_nothing_to_anothers_job` lets users call `GET /v1/sequencer`. | No. The route is new, and every user needs it for an order. | As strict. Strangers and forged or revoked tokens must still get 401 there, and no other route was opened. The answer has only the term's id and its clock. |
| X12's `the_refusal_to_show_an_unconfirmed_job_does_not_quote_its_code` | The first case was right, and can no longer set its scene. | **Weaker,** since it marks the view itself and would miss a route that quotes the reason. **Closed** by `test_an_unconfirmed_job_shows_no_other_user_its_traceback`, which asks for the queue and the job over HTTP as another user. |
| The known issue `N82` became the tests of `late_orders.rs`. | No, but it depended on a race. | Stricter about orders: six kinds are held up and then delivered, also to the next leader. A request through a standby is held up before that server, and no longer between it and the leader. |
| The tests of N4, N5, N100 and N103 left `known_issues.rs`. | No. | As strict or stricter. Their scenes are the same. N4's now demands that the drain is confirmed, and N5's that the job is sound and goes on. The form with two old disks is new, and belongs to N1. |
| A weight without a gradient in some steps: `no_gradient`, `weight_that_a_schedule_detaches`, and the case of `research_models.py` that had the cause `qkv.weight has a gradient`. | No. They demanded a refusal, and such weights are now supported. | As strict. Two must now match plain PyTorch. The third checks only that the trial accepts the model. |
| N155's `test_what_the_trial_does_not_reach_matches_plain_pytorch` | No. | Stricter. Its cases are no longer expected to fail, and each must match or be stopped with its cause. |
| `racing_writers.rs`, `fork.rs`, `import.rs`, the native engine's `Rig` and the coordinator's `Cluster` | No. | As strict. They pass new arguments, and the first tries one more kind of file. |

## The audit of 570433e

The auditor changed one existing check, and corrected three new ones after their first run. A later auditor's verdicts follow the table.

| Check | What was wrong | Change |
|---|---|---|
| `ATTACK`, in the scenarios `hostile_code_*` | A hostile model attacks once its mean loss is under 5, so that it passes the trial. Since [N154](../../bugs/pytorch/n154-loss-divided-by-the-batchs-targets.md) the trial masks targets, which lowers that mean, so two such models were refused and never reached the pool. | The mean leaves out masked targets. The jobs have none, so the attacks begin at the same steps, and every demand is the same. |
| `nothing_is_read_outside_the_roots` | It demanded that a path which leaves the roots and comes back is refused. | That path must be accepted, whether or not the folder outside exists. |
| `archive_makes_up_for_every_copy` | It demanded that `restore` exits with 0, although the step before the last is in no archive. `docs/operations/scheduling.md` says that it then fails. | It demands the status 2, and as before that every reader gets the same answers. |
| `new_mixtures_skip_no_sequence` | It took a step's shuffled sequences for their order in the source, and failed from step 1, before any fork. | It reads that order from steps of one sequence. The tolerance is the same. |

The later auditor wrote none of these changes. The first forms of the new scenarios were never committed, so each is judged against its promise. The runs were on `19c6a7c`.

| Check | Was the old one wrong? | Verdict |
|---|---|---|
| `ATTACK` | Yes. It attacked in the trial, so the refusal was right, and the pool was never tested. | As strict. Only the trial masks targets in these jobs, so the condition is the same in every step. In the recorded run each of the eight jobs failed with the reason of its own attack. No form of `survives` demands that reason. This verdict comes from reading. |
| `nothing_is_read_outside_the_roots` | Yes. That path names data under a root, which P122 allows. | As strict. Five ways out must be refused, and all six answers must be the same whether or not the folder outside exists. It was run, and held. |
| `archive_makes_up_for_every_copy` | Yes. The archive has no gradient log, nor the snapshot of step 11, and a status of 0 with files missing was [D11](../../bugs/archive/d11-restore-puts-files-back.md). A run showed that the error names just that. | **Weaker than it had to be.** It took any status 2, and left a job that fails `verify`, so nothing showed that the archive makes up for every copy. **Closed** by one added demand: `restore --id`, which the error prescribes, must give a job that passes `verify` and reads as before. It held. |
| `new_mixtures_skip_no_sequence` | Yes. No page promises an order within a step. | As strict. In a run, one sequence was skipped or repeated in the expected order, for each source at each fork. All 18 moved a loss by 1.1e-3 or more, against a tolerance of 2e-5. The true order was within 4.2e-7. |
| `changed_data_is_never_trained_on`, [above](#the-audits-own-changes-during-the-fixes-of-4fcd48e) | Yes, by P43, which promises no names. | As strict as P43. `docs/reference/commands.md` says "each start and its hosts", and the log gives only their number. |

## The fix of N82

Somebody who did not write it has checked its changes to tests.

| Change | Verdict |
|---|---|
| `aaadea3f` removes the case `N82` from `audit/known_issues/`, and adds `late_orders.rs`. | The old case was right, but it depended on a race. The new tests need none, cover six orders and a new leader, and the two that hold up an attempt fail on a program from before the fix. They cut no link, so that fault was tried again on real processes, and undid none of ten orders of five kinds. |
| `a_stranger_can_do_nothing_and_a_user_nothing_to_anothers_job` adds `GET /v1/sequencer` to the routes that any user may call. | As strict. The route is new, shows nothing of any job, and is still refused to a stranger. |

## The fixes of N170, L13, L17 and K6

Somebody who did not write them has checked their changes to tests.

| Change | Verdict |
|---|---|
| `64d10e2c` tells `a_host_that_stops_a_job_with_long_steps_goes_within_30_s` that the job stands still. | Stricter for a job that has stopped: it demands 5, 6 and 9 s for three lengths of step, where it had allowed 30 s for one. It fails without the fix. The old input also stood for a job that computes but saves nothing. That is not fixed, and seed 1500076 in the test of the known issue L13 shows it. |
| `64d10e2c` passes the symptoms of `a_slightly_slow_link_is_not_blamed_when_all_hosts_slow_down_alike` through the new rule. | As strict, with the same pace and limit, and it fails without the rule. It would not notice if the leader stopped calling that rule, so a test in the simulator was added. |
| `77f3238f` changes 38 s to 39 s in two new tests of `cost.rs`, and `e084761e` adds a call to a third. | Sound. None had been merged. The rule of L17 finds a link that gets worse one second later than before, and the leader makes the same call. |
| `48df969a` has `Cluster::join` send a whole `Hello`. | As strict. The old tuple is no longer a valid message, the new fields say what a host without a leader says, and no assertion has changed. |
| `afc70d59` removes the case `K6` from `audit/known_issues/`. | Sound. The case was racy, so it could not fail `./test.sh` either way. `a_host_that_loses_packets_is_left_out_until_it_heals` is run by it, has the same loss, allows 20 s instead of 30, and fails when round trips give no symptom. It runs in the simulator, and not on real TCP. |

## The fix of N155

Somebody who did not write it has checked its changes to tests. To see whether a new test can tell a skipped weight from one with a gradient of zero, its model was trained both ways in a plain loop.

| Change | Verdict |
|---|---|
| `attention_dropped_on_some_steps` had to be stopped, and must now match plain PyTorch. | The old test held the job to a refusal that is no longer needed. The new one demands more, but its margin is thin: a gradient of zero is off by 0.35 of a tensor's move, and 0.3 is allowed. The next row's test is the sharp one. |
| `IN_STEP_5["no_gradient"]` became `test_a_weight_that_a_schedule_detaches_is_skipped_in_those_steps`. | Stricter. It detaches the same scores in step 5 and three more, and allows 0.02. In a like model a gradient of zero was off by 0.33. |
| `weight_that_a_schedule_detaches` went from the trial's refused models to its accepted ones. | Right, since a job now trains it as plain PyTorch does. By itself it checks no result, which the row above does. |
| N155's four expected failures became cases of `LATE`, with the same code. Three may now be stopped by name. | The promise allows that, and the fourth must match. **But the check of a stopped job was weaker than it had to be.** It compared only the saved steps' losses, which do not show a wrong update in the last of them. **Closed:** the step that the reason names must not be saved. |

The partial fix of [N241](../../bugs/pytorch/n241-what-no-check-sees.md) moved `sequences_mixed_on_some_data` to `LATE` as `sequences_mixed_on_text`, with the same code, and gave the expected failure a new model.
Another reviewer has read both changes. The moved model must now be stopped before step 1 is saved, and the check of a stopped job only gained an assertion, so both are stricter.

## The fixes of T5 and N260 to N263

Somebody who did not write them has checked their changes to tests. Their new Python tests all fail on a program from before the fixes.

| Change | Verdict |
|---|---|
| `b0b5bbf4` gives the case `T5` another seed and twice the experts. | Sound. The old job no longer swings, and is now an ordinary test in `test_swings.py` with the same seed, keys and limits, where the earlier program has 41 such experts. The new seed is the one of three that still swings, which is what a case that is expected to fail needs. It shows only what remains with late counts, and neither the jobs with prompt counts nor `balance.slices = 1`. |
| `b0b5bbf4` adds `bursts_do_not_make_experts_swing_and_a_restored_layer_still_watches_for_them`. | **It passed with the fix disabled,** since its scores swing no expert anyway. **Closed:** it keeps those, and adds scores that do. Another reviewer found the old cases unchanged, so it is stricter. |
| `bec35b1b` replaces Muon's golden digest under version 6. | As strict. The fix must change those bits, the other eight digests are untouched, and `4fcd48e` has version 5, so no released program saved a job under 6. No golden job has late counts, so T5 changed their bits unnoticed; the same reasoning allows that. |
| `83799c6b` adds a job to `a_dry_run_says_if_hosts_would_spill_although_the_job_turns_that_off`. | Stricter. It checks the decision alone, so the load of such a job was measured too, and is 1.00. |
| `b7372dee` adds `==` and `in` to one expression of `test_a_template_treats_text_as_python_does`. | Stricter. Its other changes to tests only break lines. |

## Tests that changed with the fixes of N5 and L7

Somebody who did not write these changes has run each with its fix disabled.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| `c0366730` lets a swap take back a commit that a later generation had fenced. | Yes. No fence outlives a store that goes back, so the old check demanded N5. | **Weaker than it had to be.** It left it to the history's check that no client had seen the step, which scripts do not run. It also took any commit for fenced whose generation was below an earlier one's. **Closed,** see the next table. |
| `5fc4b0da` judges `goes_on_without_the_store_and` by the job's status, and not by the newest record that a client has read. | Yes, for the wiped host. Old records can be on the two lost disks, and the reader then stops although the job goes on. | As strict about recovery, since the status must be current. It no longer shows that the history can be read. |
| `a39f9e6` waits 3 s after the wipe, in place of 1 s. | Yes. After 1 s, one of the six cases has both copies of a shard on the two lost disks. | **The test does not show L7.** With either wait it gives the same outcomes without the fix, since the wipe begins a generation, whose revision restores the vote. **Closed** by `an_idle_host_that_is_wiped_while_it_runs_keeps_its_vote`, which does not wait, and fails without the fix. |

The same reviewer made these changes, and somebody else has checked them.

| Change | Why |
|---|---|
| A swap may take back one commit only if the record has had a later generation at the step before, and the simulator checks at that instant that no client has seen the step. | It is stricter in those two respects. It newly allows the fence to come after the commit, and the same commit to be taken back after each loss, as [N320](../../bugs/store/n320-a-step-that-was-given-up.md) needs. |
| `revisions_that_only_one_disk_took_do_not_undo_a_later_drain` drains once, and also forgets a host. | It passed without the strides. Its client repeated the drain, and each repetition made a revision. It now fails without them. |

## The fix of N402

The function `look` in the unit tests of `cost.rs` gives the new field `usual_disk_spell_s` the value 0, which leaves every limit as it was. Somebody who did not write that has checked it.
| Change | Why | Verdict |
|---|---|---|
| A swap may take back one commit only if the record has had a later generation at the step before, and the simulator checks at that instant that no client has seen the step. | It is stricter in those two respects. It newly allows the fence to come after the commit, and the same commit to be taken back after each loss, as [N320](../../bugs/store/n320-a-step-that-was-given-up.md) needs. | The old check was wrong, since it forbade the only way to save that job. By reading, the new one is as strict about what clients see. Like the check of the history, it knows only what they saw of the scenario's own job. |
| `revisions_that_only_one_disk_took_do_not_undo_a_later_drain` drains once, and also forgets a host. | It passed without the strides. Its client repeated the drain, and each repetition made a revision. It now fails without them. | Stricter. It keeps its assertion and adds one. With the strides disabled it fails, because the forgotten host comes back. |

## The audit of 27ee6b4

The auditor wrote neither of the two checks that are judged here.

| Check | Verdict |
|---|---|
| `3fd401f5` adds to `archive_makes_up_for_every_copy` that `restore --id` gives a job that passes `verify` and reads as before. | **Right, and stricter.** `docs/operations/scheduling.md` prescribes that command, and no earlier demand changed. It is not empty: the first readings had no refusal, with 14 records, 5,376 drops and three exports, and `verify` recomputed the restored step. It failed in each of three runs in which the archive had just lost a shard, or had a bit flipped in a shard or in the records. |
| The simulator's check of removals fails seed 5164 of `no_answer_goes_back_whatever_was_ordered_and_whichever_processes_live_on`. | **The check was wrong.** The disks' trace shows the new copy synced on h3 at 96.990 s, and both other copies read again by 96.998 s. The script emptied h3 at 97.157 s under its running host, and h1 removed its copy at 97.336 s. No system can learn of that loss in time, and the same loss just after the removal leaves the same one copy. |

The auditor made the next changes, and [the next one](#the-audit-of-4cbee55) has checked them.

| Change | Why it is as strict |
|---|---|
| The check of removals counts a copy that was read within the last second, and that a script has destroyed since. | A removal that relies on a copy which was not read again, or was lost before the read, or was taken by a power cut or by a node, still fails. The allowance is not added to the nemesis's own, which has no limit in time. The check at each swap is unchanged. Both planted bugs that remove a needed copy are still caught. |
| `orders.py --patient`, which `./test.sh` runs, sends sequencers and waits up to five minutes for the last reads, repairs and removals. | Without the flag nothing has changed. With it, every `verify` is judged, and only the last must find all copies; any other problem, or a file with no copy, fails at once. The judge allows one thing more, as `docs/reference/api.md` does: an attempt at `delete` that got no answer may take effect after its repetition was refused. |

Six new scenarios failed at first, by mistakes of their own.

| Scenario | Its mistake |
|---|---|
| `host_that_differs_is_left_out` | Its batch was so small that the job got three hosts, as `docs/reference/job-file.md` says, and never tried the one that differed. It now has a larger batch, and first demands that all five train. |
| `other_version_is_refused` | It looked for the word "version" in a log that says "speaks protocol". It now demands that of the server's log too. |
| `listed_classes_train_in_a_small_pool` | Four classes have a second key for the vocabulary, which was smaller than the data's. They were run again with that corrected. |
| `slurm_runs_a_small_pool` | Slurm itself did not start in a network namespace with loopback alone. |
| `ray_runs_a_small_pool` | It asked `ray status` once, which lags by seconds. It now waits for that count. |
| `long_history_is_quick_to_read_in_a_small_pool` | Like `bench/pool/history.py`, it expected the pool to take a made-up save that had no commit. It now makes one more. It also went from two million steps to one, for lack of time, and its limit for reading every loss was halved with them. |

## A second look at the tests of N82

The tests that replaced the case `N82` were **weaker** in one respect: all passed when a standby added no sequencer to what it forwards. A new test closes that, and no existing one was changed.
**`a_host_syncs_a_restored_file_without_being_asked` (K2).** It waited up to 240 s for each of three opens of a file, which the scrubber alone satisfies. It now demands many within one wait, and fails without the watch.
An independent tester judged the old test wrong and the new one stricter, and asked for 100 opens in place of 40, which it has.

**The case `N460` in `audit/known_issues/`** was expected to fail, and a Rust test has taken its place. The same tester ran the old case on the fixed build, where it holds, and accepted that. At their request a test now also reads `may_be_stale` over HTTP.

## The audit of 4cbee55

The auditor wrote none of these changes.

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| `77e3b536` lets the simulator's check of removals count a copy that was read within the last second, and destroyed from outside since. | Yes. No system can learn of a loss while its order to remove is on the way. The trace of seed 5164 was not taken again. | **Accepted.** By reading, a copy that a node removed, that a power cut took or that nobody had just read is not excused, and the two allowances are not added. It is a little wider than the case, since anybody's read counts, and not only the repairer's. `a_removal_on_one_hosts_view_is_caught` and `a_move_of_history_that_copies_nothing_is_caught` pass on a build of that time. |
| `db2a1269` lets an early `verify` find too few copies under `--patient`. | No, but no promise says how soon a repair ends. | **As strict about answers.** The pattern matches no file without a copy and no other problem, and a last `verify` with no allowance always follows. It allows more time, so only runs without the flag show that repairs end within a minute. |
| `db2a1269` lets a `delete` that got no answer take effect after its repetition was refused, under `--patient`. | Yes, for a job that ends by itself, as `docs/reference/api.md` says. | **Weaker than it had to be (N481).** It also accepted a made-up record in which that attempt deleted the job after a confirmed `cancel`, which sequencers must prevent. **Closed** in `8f80fb89`, as the auditor proposed: the allowance ends with that `cancel`. The same record now fails, and the one of a job that ends by itself passes. |
| `d97a113d` compares gradients by the names of `state_dict` in `test_with_a_frozen_bias_loss_and_gradients_are_the_stock_models`. | Yes, since [N600](../../bugs/balance/n600-bias-under-fsdp.md). It compared two lists, and ERNIE's frozen bias, which has no gradient, has left one of them. | **As strict.** In all seven models it covers every stock parameter, with the same tolerance. It caught all 56 planted faults, which changed one gradient or froze one weight. It would miss a new parameter in the steered model, which has none. |
| `882c3b48` takes the extra save out of `long_history_is_quick_to_read_in_a_small_pool`. | No, but the example now makes that save itself ([N480](../../bugs/project/n480-the-benchmark-of-a-long-history.md)). | **As strict.** No demand or limit changed, and the pool must still show exactly the last step. It held with 20,000 steps. |

## The tests of steps that were given up

The author of [N660's fix](../../bugs/store/n660-a-step-that-was-passed-over.md) made these changes. Two tests in `chaos/tests/forgotten/steps.rs` had failed before their fault, on their own preconditions.

| Change | Why it is as strict |
|---|---|
| `await_removal_of_the_next_step` returns once the old files have gone or the store lists the second generation's run. It used to wait for that generation's first shard instead. | The removal races with the first repair pass, which may fence it off. The script then went on so late that the step was committed again before its pause. The new sign comes after the removal and before any shard, so the fault strikes no later than it did. |
| The test of N440 keeps the holders of the saved step's manifest away until the late commit has landed. | A leader that can load the step now swaps the record before its first revision, so the commit could no longer land. It still lands after that revision and before any generation, and the test now also demands that the store no longer counts as rewound. |
| `a_restart_of_the_server_does_not_end_a_users_turn` lets the waiting job's generation rise by one. | It took that number as the sign of a start, and a fence now raises it too. It now demands every 10 ms that the register lists no new run of that job, and also that the other job restarts just once. |

**The three changes of N660's fix** were read by an independent tester, who accepted each. `await_removal_of_the_next_step` could let the step be committed again before the fault, and now also asserts that it was not.
N440's old precondition can no longer arise, since the fence comes before the first revision. Its test keeps every assertion, under a harsher fault, and fails with N440's fix reverted. It no longer runs the history in which every host is present.
The test of a user's turn took a generation's number for a start, which nothing promises. The same tester accepted that `loss_and_gradients` skips `steering` buffers, which no earlier caller had.

**`config_round_trips_and_other_mathematics_is_refused` (N710, N713)** calls `check_understood`, which includes the parser and is what a new job must pass. It keeps every case and has two more. Somebody who did not write that change read it, and accepted it.

**The changes for N264, N265 and N501** were accepted by an independent tester. Four template cases demand Python's text in place of a refusal. Qwen4Moe's `initializer_range` is 0.09 because at 0.1 two scores tie, and plain PyTorch then differs
from itself by four times the tolerance. The job also passed at 0.099, 0.101 and 0.11. Another tester accepted the changes for N461 and N520 to N523, and saw the old forms of the two changed workloads pass too.

**The case `N482` in `audit/known_issues/`** is now `python/tests/test_slow_hosts.py`, with the same job, throttle, 40 s and verdict. The case was racy, so it could not fail `./test.sh`. The test was at first skipped if the job still waited
on a machine that gave a thread less than half a core, where the other hosts may be nearly as slow.

A reviewer accepted that test on one condition: it must not skip after it has failed, since a reverted fix then passes on a busy machine. **The skip is now gone,** with the same job, throttle and 40 s.
The runtime leaves a host out only if its best result is over four times the median host's worst, so load on the other hosts rightly keeps the slow one in, and a sample of the machine before or after says little about that.
So the test reads the leader's own results from its log. A job that still waits fails it, unless the leader has measured the host as over four times too slow, and the others as at least a quarter as slow in every one of its tests.
The new `a_starved_host_is_left_out_if_it_is_still_loading_and_the_job_can_do_without_it` checks the step from those results to the verdict without any clock.

A second reviewer, by reading, agreed that the skip was wrong and that a reverted fix now fails at any load, and **accepted the new test on one condition.** A test of the processors that fails on every host gives infinite results,
with which a job that still waited passed. The result that shows the host to be slow must now have a finite value for the others, as that reviewer asked.
To be wholly as strict, the test would also have to fail, as the old one did, whenever the job still waits and a thread then gets half a core. That assertion is left out, because it would fail a correct runtime whenever the load falls
just after the leader's tests. **The excuse for waiting therefore rests on the runtime's own measurement,** and a fault that inflates the others' results to a finite value would pass.

## A step that was lost before the store went back

The simulator called every swap that lowers a job's step a breach, but for one unseen step that a later generation had fenced. The fix of [N665](../../bugs/store/n665-a-step-that-a-resume-gave-up-comes-back.md) lowers it by more:
an old store names a step that had been lost, and the record returns to where the job has gone on since. The check now allows that move if all of these hold:

- The lower step is the newest one that the record has had under a later generation, or the one before that, if no disk has the last commit's file and clients were not last shown its step. Its state is on the disks.
- The disks of all hosts together have the state of no step from the higher one on. If the later generation has saved a step, a state that lacks its history or its kept steps does not count.

Removals are judged again from the lower step. Two earlier versions were rejected by independent reviews: one asked only that the higher step's manifest be gone, and the other did not check where the record went.
A third review accepted the rest on the condition about the last commit, which was then added. A fourth, of `b61307b`, accepted the check with that condition. The third also accepted the changes for `phimoe`, `test_guard.py` (where one expected failure now has to pass) and `torch_weights_flip_in_memory`.
What clients are told is judged as before.

**`a_step_that_another_leader_adopted_during_a_lapse_is_fenced_before_it_is_given_up` (N781)** now also cuts the rival off from the four hosts that are to stay with the first leader. They used to stay by themselves,
and now go to the server that has the lease, so the script no longer reached its scene. It keeps every assertion.

## The audit of d4b8eae

The auditor made these changes. A reviewer who did not write them has **accepted** all four, by reading. `unreadable` is wider in one way, which is the injected fault, and narrower in two.
`torch_weights_flip_in_memory` is accepted together with the next section's change.

| Change | Why it is as strict |
|---|---|
| `unreadable` in `audit/history.py` also counts a manifest that is "out of reach". | That is the answer when a listed copy cannot be read, which is the very fault. It counts only if it blames one of the two harmed hosts. "Data was lost" no longer counts, and a step that is saved after the last such answer now ends the allowance. `selftest.py` plants four stalls that must be caught, and one that must not. |
| `family` in `audit/pool.py` allows for a process that has just ended. | That race ended a thread of faults in seed 12010. No check changed. |
| The new `held_out_sample_is_fixed` first demanded one held-out loss for every mixture. | That loss is weighted by the mixture, as documented. It now demands that the loss is linear in the mixture. |
| The new `torch_weights_flip_in_memory` first flipped only stale copies, and then demanded that the job goes on. | Its model's own optimizer had moved the weights. It now shows that they stand still and that the flips are noticed. Such a job may fail once a second host differs, and it did, with no wrong step. |

## The reason for which `torch_weights_flip_in_memory` may fail

A reviewer found that, once two hosts had been flipped, the scenario accepted any state and any reason. The job must now be running, or have failed as not reproducible because of a checksum
on one of the flipped hosts. Whatever passes now passed before. A reviewer who did not write this change has **accepted** it, by reading: the new condition implies the old one.

## The fixes of N736 and N741

A reviewer who did not write these changes has **accepted** both, by reading. The copy of `phimoe` that was saved again is no longer tried, which loses no verdict on the bug.

| Change | Why it is as strict |
|---|---|
| `test_a_folder_in_the_layout_of_llama_2_gives_the_tokens_of_its_class` no longer expects `phimoe` to be refused. | The refusal was N736. The folder itself must now give the tokens of transformers, and not only a copy that was saved again. |
| The model in `test_guard.py` has one more module, and its fixture can restart the worker. | Every case keeps its change, its steps and the failure that it expects. |

## The fix of N945

An independent tester read this change, and accepted it.

| Change | Why it is as strict |
|---|---|
| `disks_outside_the_folder_outlast_its_layout_and_are_not_shared_with_a_copy` deletes the copy's `control/inode` along with the original. | That a copy started by itself once its original was out of sight was N945. The copy must still be refused before, and give the same digests afterwards. |

## The audit of b61307b

No existing check changed. Six new scenarios of `audit/scenarios/other_halves.py` were corrected after their first run. Their first forms were never committed, so a reviewer who did not write them judged them by reading, from this account, and **accepted five.**
`every_command_reports_alike` was **not as described.** Its old expectation was wrong, but its replacement compared a stranger's `status` with the very route that `status` calls, and so could not detect a leak.
As the reviewer asked, it now takes the line from the stranger's `GET /v1/jobs`, and compares values as well as keys.

| Scenario | Its mistake | What it demands now |
|---|---|---|
| `folders_of_transformers_load_exactly` | It expected a refusal for a configuration with one layer fewer. The last layer is then one for multi-token prediction, which is ignored as documented. | A configuration with one layer more is refused. |
| `refusals_name_their_keys` | Its large job first passed another limit, whose key was rightly named, and then none. | Each job passes the limit of its own key, and one more passes that of `tokens_per_step`. |
| `every_command_reports_alike` | It expected `status` to fail for a stranger, who may read a job's line of the queue. | That command shows no more than that line. |
| `code_travels_with_the_archive` | It counted the record of a deletion as a leftover. | The code has 50 kB that do not compress, and only cards of at most 8 KiB may stay. |
| `log_keeps_its_newest_lines` | Two jobs had one name, so it watched the one that waits. | The same, with two names. |
| `built_in_rerouting_is_plain_transformers` | Its control spoiled the first layer, which changed the second one's choices. The control's effect was then 4.1e-5, where it had asked for ten times its tolerance of 5e-6. | It spoils the last layer. The tolerance is now 2e-6, and the control must still show ten times that. |

Three cases of the review of `4fcd48e` fail as they are written. The auditor judged each, and ran a corrected form, which held.

| Case | Why it fails | The corrected form |
|---|---|---|
| X3 | Its jobs insist on 50 hosts, which is now refused for so small a step. | They insist on 16. Over 400 must be accepted, the next must get 409, and a new leader must list them all. |
| X12 | A stray shard no longer makes a job unconfirmed. | The scene goes on without that, and no other user may see the traceback. That is weaker, so `test_an_unconfirmed_job_shows_no_other_user_its_traceback` was run too, and passed. |
| Y19 | It compares the norms of random draws, which differ in a large model, as documented. | The values are not random, and all must be equal. That fails on `4fcd48e`, with twice the norm. |

The same reviewer found the reasons for X3 and Y19 sound, and their forms as strict as they are described. X12 is weaker, and the Python test makes up for that. The corrected forms are not in the repository, so only these descriptions were checked.

## A race in the backup of an etcd member

`a_member_keeps_its_id_only_if_its_disk_is_beyond_doubt` failed once in its own `cp`. It froze etcd but not its wrapper, which was still removing the member's previous data after the case before.
The test now waits for that removal before it takes the backup. Its fault and its assertions are the same.

## The disk of the tests of N943 and N955

The stand-in `Crowded` in `crates/coordinator/src/inventory.rs` now gives its number of files through the new `Disk::file_count`, as a real disk does from its scans.
The files, the delays and the limits are the same. The test of N955 also asserts now that a new leader does not wait longer for a host with few files.

## A race in the test of a writer that stops before a removal

`a_writer_that_stops_for_an_hour_before_a_removal_does_not_take_another_pools_files` relied on the one update that follows a server's first check of the archive. On a busy machine that came at step 11 of 12 and was refused, so no removal ever began.
In that case the test now asks for the update. Its fault and its assertions are the same.

The same update once archived the later step of `lose_a_job_in_part`, which was then not lost. That step is now trained while the pool has no archive.

## The audit of 85df4a7

The auditor replaced three checks that were themselves wrong. An independent tester read all three, and accepted them. The allowance for a near tie is the narrowest that removes the false alarm, but it is not literally as strict:
it lets one wrong choice pass among scores that are less than 1e-5 apart. The same tester accepted the changes of the two sections above, and found both conditions of the review before met.

**A near tie in `class_table.py`.** The third loss of a tiny BailingHybrid was 2.9e-4 from that of plain PyTorch, where 1e-4 is allowed. That is not a wrong answer.
In step 3 two scores of one token are 9.1e-6 apart. The job's `demand` differs from the plain loop's by that one assignment, and by nothing else in three steps. If the plain loop takes the other expert there, the losses are 4e-6 apart.
Plain PyTorch also fails the check against itself, in six of eight runs in which only the last bits of the initial weights differ. Other weights are no cure, since the one other scale that was tried as a job met another tie, of 2.9e-6.

The plain loop may now settle one tie the other way, if its scores are less than 1e-5 apart. The job must then match that whole loop. The seed, the model, the data and both tolerances are unchanged, and BailingHybrid passes.
The new check caught all five errors that were planted in a stand-in for the job: a token sent to another expert, the reversal of the next closest pair (1.4e-4 apart), a rate that is 1% too high, another second beta, and a router without a gradient.

| Other check | Its mistake | What it demands now |
|---|---|---|
| `next_step`, in `audit/scenarios/newest_step.py` | It asked a server to wait 20 s for a step, but the documented limit is 10 s. It then took the empty page for a step, and crashed on a loaded machine. | It asks twice for 10 s. The faults and the assertions are the same. |
| Case L1 of the review of `4fcd48e` | It renames a host's folder and then writes a file in its place. The host made a new folder in between, and the case crashed. | One call exchanges the folder and the file. The rest is the same. |
The test now waits for that removal before it takes the backup. Its fault and its assertions are the same. A reviewer who did not write this change has **accepted** it, by reading.

## The tests of a restore after a loss

The tests of N858, N859, N890 and N901 in `chaos/tests/forgotten/steps.rs` now share their steps. An independent tester read them, and found each at least as strict as before.

## The fix of N1073

`a_job_that_has_lost_kept_steps_is_archived_and_restored_without_them` demanded that a plain `delete` gives up a kept step, which was N1073. It now demands a refusal, and then deletes with `--force`. Every other assertion is the same.

An auditor who did not write the change has **accepted** it as at least as strict. The refusal must have status 2 and name its cause, and the forced deletion names the job, so that must still exist.
`--force` skips the archive's update, but the test already ran `archive` before it, and the test above it still deletes without `--force`. The test loses a manifest and a shard at once, and so cannot tell whether each alone is refused.
The auditor tried each alone on `70367e4`. Both were refused, and once the files had returned, a plain `delete` and a `restore` gave the kept step's weights bit for bit.

## The audit of 70367e4

The corrected forms of X3, X12, Y19 and L1 are now in `audit/corrected_cases.py`, written anew from the descriptions above. That of Y19 fails with the Python files of `4fcd48e`, with twice the norm.
L1's first run here never started its server, for want of `--expect-hosts`. The script now sets `TRIMTAB_EXPECT_HOSTS`.

The new `separate_kernels.py` first had four hosts, which its two jobs took, and demanded that both go on when a disk fills up. One stalled with its reason, as P107 and the documents allow when no idle host has room.
The script now has a fifth host. Its faults, limits and assertions are the same, and every other check held in both runs. Nobody else has reviewed that change yet.
## The cases of N1080, N1081 and N1082

These cases in `audit/known_issues/` ran real processes, measured time, and were expected to fail. Each was run on its fix, and has been replaced by an ordinary test that does not depend on the machine's load.
N1080's allows one restart as before, in the simulator. N1082's allows 30 s where the case allowed 110 s. N1081's counts the reads that have begun, where the case timed another user's `status`.

An independent tester **accepted** those of N1081 and N1082 by reading, and noted that nothing now times the other user. The same tester **rejected** N1080's, since it watched for 90 s and not 113 s, and its disks recover at once.
It now watches for 113 s, and the case with real processes stays as `audit/tiring_disks.py`, as that tester asked. A second tester has **accepted** that.

## The fix of N979

`test_the_types_of_model_without_a_class_of_tokenizer_are_those_of_transformers` compared a list in the source with transformers. That list is now part of a table, and `test_the_table_of_classes_is_that_of_transformers` compares all of it.

## The fix of N1122

`a_fork_that_wants_more_copies_than_its_parent_has_them_when_it_is_confirmed` demanded 503 from a pool of two hosts for a fork with three copies, which was N1122. It now demands 422 there, and 503 once a third host has joined and died. Its last step is the same.
## The fix of N986

`test_a_cache_of_a_frozen_weight_is_refused_only_if_another_is_loaded` demanded a refusal when the job's own export was loaded. The frozen weight has the same values there, so that refusal was N986.
The test now changes the seed, so that the values do differ, and demands that the job fails with the weight's name before any step is saved. The test after it demands the old refusal for a cache of a trained weight.

## The fix of N1201

The fix of N988 is undone. `test_a_router_may_make_the_same_call_as_its_choice_in_only_some_passes` is again as in `70367e43`, and expected to fail.
Its two further cases and `test_such_a_call_is_not_steered_and_changes_nothing`, which came with that fix and demanded it, are removed.
## The fix of N1210 and N1211

`test_the_order_of_a_table_may_decide_which_part_gets_which_random_attribute` demands what it did, but is now expected to fail. The fix that made it pass admitted a wrong model and was undone, so that part of N1100 is open again.

## Verdicts on the changes since `70367e4`

Independent testers read these changes, and **accepted** each as at least as strict: those for N979, N986, N988, N1100, N1122 and N1196, the refactoring of `test_lost_own_models.py`, the fixture of `test_compiled_passes.py`, and the spare host of `separate_kernels.py`.

## The append-only archive

| Tests | Change |
|---|---|
| Those that give an existing cluster an archive, or use S3; `audit/pool.py` | They run `archive init` first. Two that go on without the archive give `--no-archive`. |
| Those that named `STEP.json`, `spare-index` or `claim` | They use the files under `indices`, or an older release's index where they need a fixed name. |
| Those that damage some archived file, and two scenarios that expect every file to be mended | They prune first, since superseded files are neither restored nor mended. |
| `a_pool_that_is_behind_the_archive_or_keeps_fewer_steps_leaves_it_alone` | Its successor expects no refusal. It demands unchanged bytes, and that a fork of the other pool's kept step verifies. |
| `a_later_step_replaces_the_index_and_the_files_of_an_earlier_one` | `only_a_prune_deletes_and_it_deletes_what_it_has_announced` counts the same files after a prune. |
| The four of writers that stop before an index or a removal | Writers remove nothing now. `archive_writers.rs` stops a writer before its index, and a prune before its removals. The late removal on S3 is now a prune's. |
| The four of `spare-index` | One damaged copy now needs no flag, and two need `--skip-damaged`. `archive init` adds the copies for an older archive. |
| `an_archive_that_has_jobs_is_marked_before_the_pool_writes_to_it` | Servers mark nothing. `archive_marker.rs` demands that they write nothing, and replaces the expected failure of N1193. |
| The expected failures of N1040, N1188 and N1223 | They pass. The first gives `--job-file`, and the last compares all the records that were archived. |

## A planned change saves first

| Tests | Change |
|---|---|
| `the_interval_may_change_between_pauses_kills_and_the_loss_of_the_store` | A pause may end between two intervals. The test waits for a multiple of the interval, and demands every record up to the paused step. |
| The three that use `hold_a_pause` | They hold the pause's swap after its save. Their assertions are the same. |
| `files_that_cannot_be_sent_hold_up_no_other_jobs_copies` | It killed both holders of a file of history that had been spread. One victim's disk is now full, so nothing spreads there. |
| `only_due_steps_are_saved` in the audit | It allows one other step for each pause, drain or change of hosts. |
| `job_process_dies_and_freezes`, `torch_workers_die_and_hang` | They send SIGHUP in place of SIGTERM, which those processes ignore. |

## Repair at once

`the_newest_step_of_a_fast_job_is_repaired_only_if_it_will_be_kept` demanded the wait that lost jobs. `every_file_of_both_steps_is_wanted_and_what_they_share_is_as_urgent_as_the_newest` replaces it.
`files_that_have_all_their_copies_never_leave_a_pass_unfinished` went with the deadline of a pass. Such files never enter [the queue](../saving/repair-at-once.md).

## Verdicts on the changes since `14289529`

A reviewer who wrote none of them read every change to an existing test, checker or rule of the simulator. These were **weaker than they needed to be,** and that reviewer tightened them.

| Test | Its weakness | What it demands now |
|---|---|---|
| `only_due_steps_are_saved`, in the audit | It only counted a job's early saves against all pauses, drains and changes of hosts. It missed the lie that `selftest.py` plants. | Each such step has its own pause, preemption or change of hosts. The lie now names a step that was skipped, since the old one could be a true early save. On `fourth` the promise held in 10,253 answers, and all 35 lies were caught. |
| `the_interval_may_change_between_pauses_kills_and_the_loss_of_the_store` | It waited for any multiple, which a job that saves every step also shows. | Up to the second multiple, any other saved step comes with a change of hosts. |
| Three tests of who may have a lost job's steps, in `lost_data.rs` | Their jobs now come back by themselves. Nothing tested the owner of steps that hold no job file. | `test_no_other_user_gets_steps_that_hold_no_job_file` refuses a stranger's submission and fork in a stored pool, with and without the register. |
| `a_host_that_missed_the_growth_of_its_pool_does_not_answer_for_it` | Its cancel was no longer confirmed, so it checked nothing. | A pool of two must refuse the cancel. One of three must confirm it, and never contradict it. |
| The ten steps against transformers, which are new | The tolerance grew to 5e-4, though the control shows at most 2.2e-4. | It is 1e-4 up to step 7, and 2.5e-4 at step 10. The export keeps 5e-4. CI's 14 runs reach 8.0e-5 and 1.3e-4. |
| `bits_that_flip_in_a_packed_factor_are_caught_on_every_path`, which is new | It allowed any one miss in 400. | That miss must be the sign of a zero in the right factor. All 15 misses in 128,000 flips were, and all on paths with Winograd's form. They remain a limit of the checksum. |

All others are **accepted.** Most only follow a new name, flag or header, or turn an expected failure into a test. These needed a judgement.

| Change | Why it is accepted |
|---|---|
| The archive's tests, above | Each writer that was stopped or killed has a successor with the same demands on the restore. Prunes get the faults that removals had. |
| The nemesis and `the_leader_and_one_rack_may_be_lost` spare the majority of two racks. | This is **a weaker promise,** which the majority rule requires and the changelog states. The test still loses the other rack, and now also the largest of three. |
| Three disks keep room in place of two; the known issue of slow disks has five hosts; the test of cached figures removes files in place of hosts. | Without a majority the pool would answer nothing, and with a quick one the slow disks would not be waited for. The assertions are the same or stronger. |
| The fork of a job whose disks are full has five hosts in place of four. | Two full disks of four leave no majority. The old workload stays, and must now be unconfirmed and lose nothing. |
| `lose_a_job_in_part` keeps a submission, and a deletion's test confirms an order before it kills both former hosts. | Uids and majorities change those outcomes. The first one's old faults stay in a new test. The second shows that new hosts vote only shortly after `cluster up` returns. |
| `hold_a_pause` lets commits pass. | A pause now saves first. The step after the committed one must still be durable while the pause is held. |
| The tests of N849, N851, N858, N859, N890, N1070, N1071 and N1145 in the simulator are gone. | A restored job has its own uid, and no longer seeks a lost job's steps. `identity.rs` and `lost_data.rs` demand that both jobs stay whole. Only a submission, and no restore, is tried with a store that returns. |
| `files_that_cannot_be_sent_hold_up_no_other_jobs_copies` fills one disk. | It kills two hosts of a job with two copies, and so was wrong whenever history had spread to both. Its faults and its limit are the same. |
| The reserve's test starts its job before that keeps every step. | It had depended on a submission that came before the first listing. Its assertions are the same. |
| Two scenarios send SIGHUP in place of SIGTERM. | SIGTERM is now a notice. They need a signal that kills. |
| The simulator's data has one path. | Manifests now hold that path, so a replay with another has other hashes. |
| Two tests of folders without an identity became one. | Every such folder is now refused, and the test takes one that the old rules would have admitted. |
| A table's order is no longer refused. | Every former case now must build its parts in the written order, in the job and from its export. Sorted keys would give 31 in place of 101. |
| Tests with `data.packing = "wrapped"` | That keeps their tokens exactly as they were. Whole conversations have tests of their own. |
| The expected failure of N721 is gone. | Such a job now fails before its first step unless its owner consents, which a new test demands. With that consent the gap remains. |

## Where uids, the append-only archive and majorities met

| Test | Why it failed | What it demands now |
|---|---|---|
| The three that use `lose_a_job_in_part` | With every submission and manifest gone, a restore rightly makes `lost~2`, which shares no file with the stray shards. | Their job keeps its first submission, and so its uid. The restore is still refused, now with status 1 and the loss as its reason, and must remove no shard. The rest is as before. A new test has the old faults, and demands a sound restored job and untouched shards. |
| `a_resume_removes_every_part_of_a_lost_step_although_repair_passes_come_between`, after that | **A fault.** A repair pass had listed parts that the resume then removed, and they proved the lost step again. Such an inventory now proves nothing. In 1 of 15 further runs a part was still left, most likely a copy that repair had under way, so a resume now halts the copies of its job. | The same. |
| `a_job_that_is_deleted_while_its_hosts_are_away_is_archived_when_they_return` | It killed both voters 0.1 s after three hosts had joined, before a revision gave those a vote. The pool must then wait. `cluster up` does not wait for that revision. | One confirmed order comes before the kills. Its faults and assertions are the same. |
| `a_lost_job_goes_on_from_a_step_whose_files_are_whole_and_still_marked_as_damaged` | **A fault.** The job came back by itself from an older manifest, and so gave up its confirmed step for a passing error. It now waits for that manifest, or for a resubmission. | The same, and again with a kept step, so that an older manifest is sure to exist. A new test covers the resubmission. |

## Two planted bugs that went unnoticed

After the majority rule, none of 300 seeds caught two of the planted bugs. Their tests and seeds are unchanged, and the plants are now complete.

- **An old lease is trusted.** A leader without a majority answers nothing, which hid the bug. The plant now skips that check too, and seed 54 catches it.
- **No fencing.** The plant read the record once and then swapped, so it still failed whenever the record changed in between. It now tries until it has overwritten the record, and seed 57 catches it.
  Scenarios of nothing but frozen or isolated leaders had not caught the old plant in 100 seeds.

## Verdicts on the changes since `1e2aad9c`

An independent reviewer, a model, who wrote none of them, read the changes to existing tests, helpers, the simulator and the audit up to `e6428b9d`. It ran nothing.
It read only some of the new tests: above all the expected failures, and those that sleep or signal. These **objections stand.**

| Test | Its weakness | What would be as strict |
|---|---|---|
| `the_last_save_of_partners_that_leave_costs_them_no_hand_over`, which is new | Its cases of 24 s **lost the job** with the simulator's usual buffers of 1 MiB, and it now has 8 KiB. That models a large job, but a real socket can buffer a small job's whole shard. So the first form was not shown to be wrong. | Those cases with 1 MiB, as an expected failure. |
| `test_passes_that_take_turns_each_read_the_global_variable_that_they_assigned`, and the test of a compiled metric | They write by hand what the trial should have found. No test shows that the trial offers `may_detach_metrics`, and the first no longer covers a job without `observed`. | Take `observed` from the trial, and keep the old case as an expected failure. |

These were **weaker, and their authors tightened them** after the review.

| Test | Its weakness | What it demands now |
|---|---|---|
| Two new tests of planted bugs in `random_departures.rs` | They were removed without a word when the seeds caught nothing. | Scripts in `departures.rs` catch both bugs. CI's seeds are shown to catch only the third. |
| `the_interval_may_change_between_pauses_kills_and_the_loss_of_the_store` | A stop now saves finished steps, so it froze the server first, and no longer lost the store after an ordinary stop. | It plays both endings. |
| The expected failures of Gemma 4's export and of a compiled metric | They were gone, though both faults remain for saved jobs. | Both are back, with their known issues. |
| `test_a_lost_job_of_an_earlier_version_goes_on_once_it_is_submitted_again` | It names a key that those versions lacked. | `an_own_model_that_began_without_finer_integers_goes_on_from_its_unchanged_job_file` binds the unchanged file, though without a pool. |
| The new tests of a frozen server and of a second store | One accepted any cause that names the server, and the other any 404. | No host may be blamed, and a unit test forces the standstill. A 404 counts only after a 503, and the token must be refused. |
| The new tests of a revocation during a wait, of a full bucket and of the restored job `split` | The first could pass by a race, the second ignored a failed prune, and the third skipped `verify`. | A later request is answered first, a prune with room must succeed, and `verify` must find nothing. |

All others are **accepted.** Most only follow a new name or field. These needed a judgement.

| Change | Why it is accepted |
|---|---|
| Five tests no longer take a job file without a key for the job that named it. | They demanded UP9. Jobs that really lack those keys are tested in `crates/job/tests` and `test_default_precision.py`. |
| Pools with users have a data root. Those with hung data have administrators instead. | A root refuses the pipe that stands for a hung mount, and budgets ignore roles. The assertions are the same. |
| Phases take longer in `a_file_that_a_drop_log_has_twice…` and around orders in `forgotten/steps.rs`. | A pause or a submission saves finished steps, so the old timing need not set the scene. The assertions stay, and new ones check the scene. |
| Sleeps became waits for a standstill, for the archive's first check and for a client's read. | They secure what was assumed, and have limits. |
| CI gives property tests, the fuzzing and PyTorch a fixed seed. | One run is as strict. Repeated runs no longer try new cases, so `TRIMTAB_TEST_SEED` has to be varied by hand. |
| `every_copy_of_a_log_entry_is_damaged` allows a stall at a later step. | That step must be on the disks, and the job still may not go back. |
| The test of a prune that is stopped for a day is gone. | Its successor stops a whole prune for weeks, at the request that the old look at the clock could not protect. |
| `archive_runs.rs` has jobs of 20,000 steps in place of 100,000. | The tests stop them long before. The number only made them ask for 7.6 GiB. |
| `many_short_phases…` expects 95 and 47 sequences in place of 96 and 48. | Both are still exact, and within one of the share. The fault gave none. |
| A table of pandas beside a tiny script is refused, and an added source is compared by its bytes. | The first had demanded CT12, and the second is as strict. |
| `test_old_pools.py` leaves `1e2aad9c` out of the test of steps without a job file. | The two older releases are judged as before. |

## Changes after `79db17ff`

An independent reviewer, a model, read these and ran nothing. Its three last objections were then met: a running job is removed from full disks in a test, the README names the collapsed router, and rerouting is tested under both rules.
It did not see those answers.

| Change | Verdict |
|---|---|
| A simulated seed that misses a limit of time is run to its end, and again without faults (`nemesis/lateness.rs`, `sim/mod.rs`). | The first version was rejected. It excused a miss that the same build also had without faults, so a stall that needs no fault would have excused itself. It also compared the steps that remained with a whole run. The second version is accepted, since every miss fails a test, as before, and the same steps are compared. The command `trimtab-chaos sim` still excuses such misses, so its counts of passing seeds cannot be compared with earlier ones. |
| `HostsLevel` judges the load without inherited rows, and some of a pipeline's layers alone (`history/load.rs`). | This is accepted, and is stricter. The published load is still judged against 1.3 as before, and the worst of the old and new ratios counts. The check without inherited rows is sure to cover only the hosts that took part in a whole window. |
| `only_the_lost_hosts_group_has_its_microbatches_computed_again` allows one or two interrupted steps. | This is accepted. The old test assumed that the step before the fault was already saved, which nothing promises. The new one demands equal digests and exactly one group's microbatches for each step that was begun again, which the simulator counts apart from the records. Its seed, trigger and job are unchanged. |
| `a_running_job_hands_over_a_state_that_takes_nearly_all_of_the_notice` has 40 link-seconds in place of 44. | This was rejected as a replacement, because the old test was not shown to be wrong. Two links carry that state in 22 s of the 25, and at 43 a paused job survived while a running one was lost. It is accepted now that the old body is back as an expected failure, with a known issue. |
| `an_unfinished_job_can_be_removed_while_most_disks_are_full` became `an_unfinished_job_can_be_removed_only_while_most_disks_are_full`. | An objection stands. The old disks stayed full whatever was removed, so replacing them was right. But the job is now paused where it was running, and has three hosts where it had two. No reason is given for that, and a running job may take the freed room again. The old body should be added with the new disks. |
| The expected failure `U17` was removed for `a_job_that_logs_most_assignments_and_seldom_saves_fits`. | An objection stands. The old case was not wrong, and the new test has another job, though with less spare memory. The journal says that the old job now fits, but also that the estimate is no upper bound for a collapsed router. That remainder is missing from the known issues. |
| The expected failure `P3` was removed for tests in `level_hosts.rs`. | This is accepted with a reservation. The limit is still 1.3, and the journal gives 1.12 for the original case. That case was not wrong, however, and it ran real processes, which its replacements do not. |
| `ONE_OF_THREE` in `balance/tests/reroute.rs` turns on `moves_whole_tokens`. | A small objection stands. `so_they_do_if_tokens_leave_full_groups` no longer compares parallel with serial rerouting under `leaves_full_groups` alone, which saved jobs still use. It should draw the new flag at random. `nothing_is_dropped_while_another_group_has_room` is stricter than it was. |
| The simulated client sends a script's request beside an audit that has taken 5 s. | This is accepted. The wait came from having only one simulated client. Every audit still runs to its end, and no limit has changed. |
| The simulated network drops the unsent bytes of a file connection that is closed behind a narrow link. | This is accepted, since the real connection now sets `SO_LINGER` to zero. The model is a little kinder than TCP, because it drops bytes only on narrow links and does not reset the reader. |
| `a_file_that_a_drop_log_has_twice_stays_when_one_of_the_two_is_merged` holds the trainers until its submission is answered. | This is accepted. The old test left the order that it needs to the simulator's draws. The seed, the job and all assertions are unchanged. Its final form had not been run when it was reviewed. |
| Three expected failures moved out of `open_faults.rs` and became plain tests. | These are accepted. The test of a ramp is unchanged, and the test of a restore now demands the refusal. The test of a shrunk pool checks more, but has gained `--no-restart`, so it no longer checks that the server survives under the default flags. |
| `test_a_saved_job_whose_experts_read_a_global_schedule_is_stopped` was replaced by three tests. | This is accepted. The old test demanded that a sound job be stopped. The new ones demand the right values, and still demand a stop when the passes of a step disagree. |
| `test_passes_that_take_turns_each_read_the_global_variable_that_they_assigned` uses the real trial and a factor that changes in every step. | This is accepted. The old test wrote the trial's findings by hand. The author reports that the old factor is either stopped or right under the real trial, and `global_switch_at_a_late_step` covers such a stop. |
| An export in bfloat16 is expected to keep its routers exact, a cache without a tokenizer is refused offline, and a source that is mostly a table is refused. | These are accepted. Each old test asserted the behaviour that was fixed, and each new one is as exact and still covers the case that succeeds. |
| Other expected failures lost only their marks, several tests gained assertions, and others follow renamed fields, protocol 16 and format 2. | These are accepted, since none checks less than it did. |

No reviewer has seen one later change. `a_job_that_logs_most_assignments_and_seldom_saves_fits` passed the 240 s of one command on a crowded machine, and now waits for each step in turn. Its job and its assertion are the same.

## Changes for 0.2.0

An independent reviewer, a model, who wrote none of them, read the changes to existing tests from `de0f388e` to `b2bb9b3e`. It built nothing and ran no test.
These **objections stood** at that commit.

| Test | Its weakness | What would be as strict |
|---|---|---|
| `a_running_job_hands_over_a_state_whose_bytes_alone_just_fit_the_notice` is no longer expected to fail. | It passes because its hosts now outlive the 25 s, and nothing kills them. The old case was not wrong, and a machine that goes on time still loses that job. | The same body with `take_back`, as an expected failure with its known issue. |
| `hosts_outstay_a_notice_that_is_far_too_short_and_send_nothing_twice`, which is new | Its bound of 40 s for the exits failed at 46.7 s, and became one of 30 s for the saved step. Copies of other steps were blamed without a trace, though the job keeps none. Nothing bounds what is sent after the step is safe. | A trace that shows the first bound to be wrong, or that bound as an expected failure. |
| `one_users_reads_of_the_queue_hold_up_none_of_anothers_requests` | A refusal or a closed connection counts as ada's answer. The old test needed her requests to succeed. | Only rounds in which she is served count. |
| `a_job_goes_on_in_a_new_pool_from_its_archive` and `a_kept_step_is_archived_even_if_fewer_steps_are_to_be_kept_by_then`, both unchanged | The new copy after 20 s ends their waits for an index, so neither shows any longer that a kept step causes a copy. | The first waits for three indices, since the timed copy and the leader's check give at most two. The second begins with an earlier step in the archive. |

They were then answered as follows.

- The first is an expected failure again, with `take_back` and its known issue.
- A listing of the disks at the exit showed that the bound of 40 s was wrong. The step before the saved one is handed over too, since `verify` needs it, and each of the four shards arrived once. Their bytes alone take 40 s on two links.
  The exits took 46.0 and 46.6 s, and are now bounded by 60 s, which one repeated shard would exceed.
- Only rounds in which ada is served count, and the first test of the archive waits for three indices.
- An earlier step in the archive would not have helped the second, since a leader's first check then copies the job anyway. It now demands the index as soon as that check has ended, which is at once if no step is due.

These are **weaker, and accepted** as the stated cost of a decision. None of the first two was a wrong test.

| Change | Verdict |
|---|---|
| `verify` must give `not_recomputed` for two jobs of `1e2aad9c`, and four tests of the search for split bounds are gone. | They went with [the search](../../bugs/upgrades/tl10-tl11-verify-and-split-bounds.md). The new assertion names the jobs and the reason, and still allows no problem. But a wrong step of `79db17ff` with a shared expert on several hosts now gets no verdict. The manual says so, and the changelog does not. |
| `a_job_outlasts_the_sweep_of_a_server_of_14289529` became a test of stored spares. | [That protection is gone](../../bugs/archive/e5-an-earlier-server-sweeps-a-job.md), and the changelog gives the upgrade step. The new test is as strict about what is already stored. |
| `a_token_chunk_and_a_thread_hold_what_the_planner_expects` | The old test was wrong, since one estimate serves all instructions. Every path is now measured with the same 15%, but only the one that holds most bounds the estimate for a thread from above. |
| Raw requests are repeated after a 503. | The API tells clients to, and the expected statuses are unchanged. The defects of tickets and of unread downloads gave 429, which still fails. A server that gave 503 for them would now pass, since it drops both after 30 s. |
| `a_job_that_is_deleted_while_its_hosts_are_away_is_archived_when_they_return` compares the folder's files, where it demanded no folder. | The old assertion became wrong with the timed copy. The new one still shows that nothing is archived after the forced deletion, but says nothing of the time before it. |

All others are **as strict.** Most only follow a new field or lose the mark of an expected failure. These needed a judgement.

| Change | Why it is accepted |
|---|---|
| `await_status` gives up only when a job saves no step for 240 s. | The old waits measured speed, which no promise covers. The jobs are finite, the conditions are the same, and a hang fails as soon after the last save as it did after the start. |
| The test of one user's reads became two. | The old one raced two speeds. The queue, the 300 reads and the 11 steps are the same, and each planted bug is reported to fail one of the two. |
| Scripted notices and the nemesis of departures use `take_back`. | It kills a host when the host used to end itself. The other nemesis kills its hosts before their notice ends. No seed or limit has changed. |
| A host without a leader stays for its whole notice, and ignores further SIGTERMs. | The old tests demanded the faults. The new ones check both that it stays and that it ends. |
| The simulator's clean runs are played when first needed. | Their checks are the same, their thread has no planted bug, and a new test plays all of them. |
| Templates print the contents, records have the key `body`, and every earlier data set is in doubt. | The old inputs are now refused or read correctly. The new assertions are as exact. |

**`test.sh`.** Every command of the old script is still run, and those of the fault tests have the same arguments and seeds. The filters of nextest divide all packages between them, doc tests have a step, no example or bench has a test,
and nothing is retried. With stubs for the 20 steps, a failure of any one, in a command that was not its last, failed the script.

- One objection stood. If bash has job control on, `setsid` forks and returns at once, and every step passes. `setsid --wait` cured that with the stubs.
- `faults` and `audit` have six cores to themselves, so they no longer meet the chance load of other tests. Their own load is unchanged.
- On 32 cores, the cases of the known issues get six in place of eight, since they take a quarter of what is left.

## Later changes for 0.2.0

A second independent reviewer, a model, who wrote none of them, read the changes to tests from `b2bb9b3e` to `6dcae936`, commit by commit. It built nothing and ran no test, so all measurements are the authors'.
These **objections stood** at that commit.

| Test | Its weakness | What would be as strict |
|---|---|---|
| `the_chunks_that_a_leaver_did_not_hold_stay_on_their_disks` is half of `replacing_a_host_sends_only_its_own_copies_and_each_of_them_once` in `fbd7cd43`. | That half has the same seeds, job and limits. The other half was not wrong, and was left out because [it fails](../saving/what-a-change-moves.md#restoring-it). Nothing now bounds how often the leaver's own chunks travel. | The other half, with its limits of 1 and 2, as an expected failure with a known issue. |
| The variant without a log of `a_job_goes_on_in_the_admitted_room_however_often_all_spot_hosts_are_lost` became the expected failure `a_job_without_a_log_goes_on_in_the_admitted_room`. | The room, faults and limit are the same, and the fault is disclosed. But the test was right, and [no fix was tried](../../bugs/saving/restarts-outgrew-the-admitted-room.md). It now ends at the first stand, so later losses go unchecked. Its new bound of 20 generations also fails with "it stood", so the mark does not show which of the two faults is there. | A fix, and the variant as a plain test again. Until then, the time is asserted after all five losses, and the bound on restarts has its own message and test. |

All others are **as strict.**

| Change | Why it is accepted |
|---|---|
| The answers to the five objections above | The notice that just fits is again kept to the second, and expected to lose the job. Ada must be served three times. Both tests of the archive again need a kept step to cause a copy, and `setsid` waits. |
| The bound of 60 s on the exits after a notice that is far too short | The first bound was wrong, since the bytes alone take its 40 s. The new one catches a whole repeated shard, but not a repeat that is given up within about 13 s. |
| `a_host_that_has_paused_gets_its_place_back_from_a_refused_namesake` shares its setup with a new test. | Its scene, waits and assertions are the same. |
| `on_a_job` in `stable_copies.rs` passes `save.snapshot_every` on. | The old test was wrong, since its third variant kept no log and so repeated the second. |
| `checking_every_unit_finds_a_bias_that_is_always_wrong` and `a_copy_whose_damage_nobody_has_found_lets_no_host_leave` lost their marks. | Their bodies are the same. The first passes by a message's checksum, and a new test covers the correction itself. |
| Tests in `watch.rs`, `transfers.rs`, `spread_plan.rs`, `gradient_log.rs`, `rules.rs` and `test_data.py`, and the list of messages | They share setup, follow a new field, gain an assertion or are only formatted. |

Neither objection has been met yet. The whole test of a replaced host is in `fbd7cd43`, and both faults are in the README.

## Changes after `67ca4c03`

A third independent reviewer, a model, who wrote none of them, read the changes to tests up to `e688ca6d`. It built nothing and ran no test. These **objections stood.**

| Test | Its weakness | What would be as strict |
|---|---|---|
| `errors_that_cancel_in_the_checksum_are_caught`, which is unchanged | Its two rows cancelled in the plain checksum, so only the audit caught the flip. They do not cancel in the weighted one. No test now seems to need a product's calls of `audit`. | Rows whose weighted sum is zero, for each factor, and a failure without those calls. |
| `a_lazy_bias_uses_its_slack_and_no_more_and_leaves_no_expert_cold` | A slack of 0.1 may leave 1.1 shares plus the level run's largest error, which nothing bounds. The author measured 1.17, but the manual promises the slack itself. | A fixed bound, and a manual that calls the slack an aim and gives the overshoot. |
| `random_jobs_have_one_digest_on_any_replicas_of_whole_layers`, which is new | `e6a27613` halved its 24 seeds without a reason. | All 24. |

**[One checksum](../arithmetic/one-checksum-and-long-spans.md) does not reopen E13, but is weaker within a piece.** E13's tests keep their patterns and limits, and by calculation no two sums share a weight.

- Two equal errors were always caught below bit 31. In columns 17 and 18 of one row they now pass from bit 22.
- A flipped operand spoils several sums, and passes with a chance of up to about 2^-17.
- The weights no longer vary between panels or spans. So a lasting fault that cancels once does so in every full piece, as lanes 5 and 12 do with opposite errors of 2^21 in each sum. Only the sample finds that.

[The manual](../../../docs/operations/integrity.md) describes the check truly, but omits the last point. E13's page still says "both checksums".

**Both earlier objections are met.** The test of a replaced host is whole again, with its seeds and limits of 1 and 2, as an expected failure with a known issue.
The job without a log is a plain test with the same limits. Its disks grew because admission asks for more, so jobs that were admitted earlier still restart often.

All others are **as strict,** or accepted.

| Change | Why it is accepted |
|---|---|
| The tests of repair moved to `crates/replication`. | All keep their limits. That of fair shares went with its mechanism, and `partners_that_leave_send_equal_parts_to_all_stable_hosts` demands as exact a split. |
| The notice that just fits lost its mark. | Its body is the same. |
| Under slack, an expert's mean load must exceed 0.75 shares, not 0.9. Rerouting must happen in some step, not in each. | The manual promises only 0.3 shares, and every digest is still compared. |
| A fast replica's bound rose from 1.28 to 1.3. | That is the promised limit. |
| Whole layers are checked as pipelines. | No earlier job is judged differently. |

The three objections were then met as the reviewer asked. Nobody else has checked those three changes.

## Two tests that assumed too much

**`only_the_lost_hosts_group_has_its_microbatches_computed_again`** failed on its one seed when other changes shifted its timing. Its loss came early in a step, while one host had stood still and had not read two other groups' weights.
That group cannot go on, which costs only time. With the same trigger, half of eight seeds lose a further group so. We did not count that share in an earlier build.

An independent reviewer, a model, agreed that the test was wrong, and rejected our first replacement, which allowed a share of such seeds. It proposed to kill only once every host has its weights, and to keep the old equality.
The test now does that on eight seeds. It also keeps the old trigger on eight, for the digests and the step before. No test now demands that a group which is still in its forward pass finishes. The reviewer did not see the final form.

**`a_job_is_not_refused_for_the_disk_space_that_it_has_taken_itself`** killed two of four hosts to make a small pool. In one of 33 crowded runs, and once in the suite, the rest were no majority, and the pool rightly refused to answer.
It now forgets the two. Nobody else has checked that change.

`a_resume_does_not_give_up_a_kept_step_along_with_the_parts_of_a_lost_one` failed once, at a load of about 120, and its message was lost. [Pauses later forced a failure](../../bugs/saving/a-refusal-named-a-leftover-step.md), and the program was changed.

### The review of both

A reviewer, a model, who wrote neither, read both in their final form and ran them.

| Test | Verdict |
|---|---|
| `a_job_is_not_refused_for_the_disk_space_that_it_has_taken_itself` | **As strict.** The old one was wrong, since a pool without a majority must refuse. The disks, the job and the assertions are the same, and the job still has only two hosts. Hosts that are down while a job is submitted again are no longer in the scene, but the test never claimed that. |
| `only_the_lost_hosts_group_has_its_microbatches_computed_again` | The old one was wrong, since [the manual](../../../docs/internals/recovery.md) lets a group without weights give up. The replacement was **not as strict,** and is so together with the test below. |

`a_group_that_is_still_in_its_forward_pass_finishes_it_after_the_loss_of_another` strikes once every host has begun its last microbatch, and three are still in its forward pass. On eight seeds, no more than one group's share may be computed again.
It first demanded exactly that share, and seed 8 recomputed less, since the victim's group had delivered a microbatch. With a planted fault that gives up a forward pass once its group is cut off, 4 or 5 microbatches were computed again where 2 are allowed. Nobody else has checked this test.

One comment was untrue, and has been corrected. A step has 16 backward passes on its 8 hosts, so the eighth is not the last host's first. That all hosts have their weights by then holds on these seeds, and a change of timing could end it.
The simulator's `phases_of` can state that condition exactly.

## Changes after `aa97d062`

An independent reviewer, a model, who wrote none of them, read the changes to tests, checkers and fault scripts up to `4ff5713a`. It built nothing and ran no test.
No test was deleted, and `test.sh`, the settings of nextest and the earlier golden digests are unchanged. These **objections stood.**

| Test | Change | Reason | Verdict |
|---|---|---|---|
| The checker of `HostsLevel` | A host holds a layer only if its load there exceeds its inherited rows. No test came with that. | Inherited rows made replicas of whole layers look like holders of every layer. | The reason is sound, but the check is **weaker.** Its second pass, on the hosts' own rows, subtracts the inherited ones twice. Take own loads of 70, 29, 70 and 29 in one layer and the reverse in another, with each 29 raised to 70 by inheritance. That is 1.41 times the mean, and now passes in a job that asks for stages. `without_inherited_load` should clear `inherited_load`, and this case should be a test. |
| `sums_that_leave_a_replica_too_early_get_their_step_refused` | Its planted fault sent the sums one visit early. It now sends them after the first visit. | The commit says only that the steward lets them leave there. | It is **weaker,** since the fault is coarser. A direct test that `Units::check` refuses one missing microbatch would make up for that. |
| `random_jobs_keep_their_digest_whichever_hosts_are_lost_or_suspected_and_whenever`, which is new | `30564cf3` changed `checks.one_in` from 16 to 32. | None was given. Below 32, a pass keeps no finished work. | The **workload changed.** The test no longer loses a host while many units are checked. It should draw 16 too, compare those digests, and leave those jobs out of the half that must be spared. |
| `a_pass_goes_on_without_a_host_that_is_killed_or_frozen` and `it_outlives_a_second_loss_a_host_that_wakes_and_a_change_of_leader`, which are new | `fa691def` lengthened their phases from 100 ms to 700 and 1,400. `f167bf10` had moved the strike from the 13th backward pass to the 7th, and spared the head's host. | The pass must still be under way when a frozen host is given up, and no pass outlives the head's only replica. | The **timing changed.** That suits their count of surviving passes, but the first scenes should stay, with their digests compared. |
| `a_pipeline_without_spare_memory_is_level_whatever_its_layers_keep`, which is unchanged | Its known issue now also covers a host that leaves just after it has made up for a lost one. | [That case breaks the load promise.](../scheduling/outliving-a-host.md#what-went-wrong) | The test does not show the new case, which **needs an expected failure of its own.** |

**The random Qwen and Gemma models are accepted, with one gap.** The tolerances are unchanged, and the earlier families get the same weights as before.
[The control](../models/gpt-oss-qwen-and-gemma.md#checking-it) shows that transformers strays from its own float64 by 4.2e-2 on the first Qwen model, so that model could not judge ours over ten steps.
Gemma's smaller `q_norm` gives its scores the size that other families have, but the journal neither mentions it nor has a control for it.
The gap is that no gradient is compared with transformers under a fast decay, the usual epsilon or Gemma's sharp scores. The control strays by only 2.9e-6 in its first step, so one step of the first models can be compared at the usual tolerance.

`test_every_gradient_of_a_sharp_model_matches_transformers_in_ten_steps` now closes that gap, and **awaits a review by someone else.** It has the first models, and compares logits, the loss and every tensor's gradient in ten steps, each from our weights.
The tolerance is the usual 1e-4. It gained two allowances after its first runs failed: one rounding of the whole gradient's norm, for gradients that are zero, and 1e-3 for `A_log` and `dt_bias`, where [transformers in float32 misses 1e-4 too](../models/gpt-oss-qwen-and-gemma.md#checking-it).
From the start it had a third, as `check_step` does: 2e-6 of the earlier first moment's norm, since our gradient is read back from moments in float32.
The older test stays, and allows 1e-3 for the change of every tensor.

All others are **as strict,** or accepted.

| Test | Change | Reason | Verdict |
|---|---|---|---|
| `a_host_that_stands_still_gets_only_a_few_of_its_gradients` | Ranks 0 and 1 swapped places in the line. | Every visit waits for the steward, so a frozen rank 0 gets no gradients at all. | It is as strict. The same places stand still for the same times, under the same bounds. |
| `a_step_that_guesses_that_nothing_is_dropped_has_the_same_digest` | It counts the messages about room, and not those about demand. | Demand now goes through the steward's book. | It is as strict, with the same five steps and digests. |
| The tests in `lots.rs`, and `an_idle_host_that_only_has_frozen_weights_does_not_set_the_pace` | They share their setup with new tests. | The setup would have been repeated. | They are as strict. Seeds, triggers, delays and limits are the same. |
| The simulator and the nemesis | They gained a fault, a variant and a kind of scenario. | They lose hosts within steps. | They are as strict. The lists from which earlier seeds draw are unchanged. |
| The scripts in `audit/` | They share the parsing of their arguments, and two constants became parameters. | The parsing was repeated, and a new load needs other values. | They are as strict, with the same defaults and draws. |
| The scheduler's invariant that no job loses hosts to nobody | It exempts users with a cap, who have a new invariant. | A cap can leave hosts idle. | It is as strict for every earlier case, since none has a cap. |
| `one_users_finished_jobs_leave_room_for_anothers_first` | It lost its mark. | The fault was fixed. | It is stricter, and its body is the same. |
| `a_resume_does_not_give_up_a_kept_step_along_with_the_parts_of_a_lost_one` | It also plants leftover manifests. | They once made the refusal name another step. | It is stricter. |
| `only_spot_hosts_give_up_speed_to_deliver_their_sums` | Its job declines whole layers. | Spot pools now get those, which a new test demands. | It is as strict about deliveries. |
| Two tests of `--dry-run` | They state a thread's speed. | Their answers must not depend on the machine. | They are as strict. |
| `a_changed_parameter_changes_the_checksum` and `every_tensors_gradient_is_the_slope_of_the_loss` | The first skips empty tensors and the routers' inputs, and the second skips constants. | The new families have them. | They are as strict, since no weight of an earlier model is skipped. |
| The tests of Gemma's absorbed bias | The expected failure is a plain test, with a bound on the busiest expert. The test of consent and the expected failure now use routers that must not move. | Gemma's routers now absorb their bias. | They are stricter, with the same tolerance. |
| The tests of a refused `model_type` and of a class for the PyTorch engine | They use Llama 4 and Qwen2 in place of gpt-oss. | gpt-oss is now built in. | They are as strict. The tests of MXFP4 and of a nested language model run in both engines. |
| `bench/pool/trial.py --sharing`, which is new | After a miss, it counts shares from the first submission. | The pool counts from there too. | It is accepted. Its limit is the same, and [both misses are recorded](../scheduling/weights-caps-and-reservations.md). |

The objection to the checker of loads was settled as proposed, with `an_uneven_layer_shows_although_inherited_rows_fill_it_up`, and the known issue now says that its new case has no test.
Afterwards `BatchLayout` lost its field `piece_multiple`, which had changed the digest of the test of units. One new test of rules passes that number as an argument now, with the same assertions.
The other four objections stand: the coarser planted fault, the random jobs' `checks.one_in`, the first two scenes of `outliving.rs`, and the random Qwen and Gemma models.

Three of those have since been met. Only their author has run these changes, and nobody else has checked them.

| Objection | What was added, beside the unchanged test |
|---|---|
| The coarser planted fault | `lists_are_refused_if_any_one_microbatch_is_missing_or_repeated_in_any_one_of_them` takes each microbatch out of each list of `Units::check`, also the tied head's, and repeats it likewise. |
| `checks.one_in` | Each random job that draws 32 also runs with 16 and the same losses. Its digest is compared, and it does not count among the half that must be spared. |
| The first two scenes of `outliving.rs` | `the_digests_are_the_same_if_the_pass_ends_first_or_cannot_go_on` has both with their first seeds, victims, phases of 100 ms and 13th backward pass, and compares their digests. |

The load promise's new case now has [its expected failure](../scheduling/outliving-a-host.md#measurements).

## One rig for the recorded loads

The checker moved these parts of `audit/`. No limit, wait, job or order of draws changed, but for the last row.

| What | From | To |
|---|---|---|
| `MixedPool`, `LayersPool`, `LargerPool`, `UpgradedPool` and `LargePool` | Five loads | Arguments and fields of `SpotPool` |
| The options, the recording, `narrow_links`, `submit` and the upgrade of a node | Seven loads | `spot_pool.py` |
| The rolling upgrade of `whole_layers.py` | Its own copy | `rolling_upgrade.upgrade` |
| The pool of `fork_chains.py` | Its own class | The scenarios' `Cluster`, which also has an archive and restarts nothing |
| The command lines of `local.py`, `power_cuts.py`, `idle_host.py`, `lossy_host.py` and `sick_host.py` | Each script | `testbed.begin` |
| The printing of verdicts | Seven scripts | `common.report` |
| The list of scenarios | Imports in `run_scenarios.py` | Their files' names, in the same order |
| `Bucket` | `scenarios/remainders.py` | `bucket.py` |
| The archive of `large_states.py` | The file system of etcd | One of its own, of 2 GB. A full archive had killed etcd, which the load took for a pool that gives no answer. |

`corrected_cases.py`, which patched the scripts of a review that are not in the repository, is gone. So are the workload `first`, whose timetable is the first 255 s of `second`'s, the two frozen lists of promises and four reports. `git show 4a595146:audit/FILE` gives each.

## After plain HTTP stopped taking tokens

These changes await a review by someone else. No limit, seed or workload has changed.

| Test | Change | Reason |
|---|---|---|
| The end-to-end tests, the Python tests, the fuzzing of the API, and the audit's and the benchmarks' local pools | Their pools are started with `TRIMTAB_ALLOW_PLAIN_HTTP=1`. | They write requests by hand. [The default](../../bugs/api/a-token-in-plain-http.md) has two tests of its own, and the documents' examples run with it. |
| `curl_sends_no_token_to_whoever_takes_the_port_of_a_server` | It lost its mark. | The fault was fixed. |

## A replaced host's old disk

`overlaps.py --earlier` ended twice with "the hosts do not come back". It had given a replacement the backup of its predecessor, whose folder names another host, and the program rightly refused to start.
Our first form gave such a host an empty disk. A reviewer, a model, agreed that the load was wrong, and objected that old disks would then fade from a run. So each replacement is now backed up itself, as the reviewer proposed. No limit or draw has changed.

The same reviewer objected that [four scripts](../../bugs/project/four-scripts-under-other-draws.md) pass again only through their earlier draws, and that the fourth has no case that shows it. That objection stands.

## Expected failures with real processes

An expected failure that passes once fails CI, so we went through all that use real processes or real time.

| Test | What forces it | Runs on two crowded cores, with pauses |
|---|---|---|
| That of a restored job's manifest | Nothing did. Its bug is fixed, and it is an ordinary test. What remains is the case `W3`, which may pass. | 55 passed |
| `the_buffers_of_sockets_count_toward_the_limit` | Its bug is fixed. It now waits up to 100 s for the kill in place of 2, and demands the memory limit as the cause. | Not looped |
| `one_wrong_result_of_a_processor_changes_no_saved_step` | Five errors would all have to meet a sample of one in 64. | 49 of 50. In the other, the program was rebuilt under the running test, whose own host then spoke other messages. That cause is inferred from the time. |
| `test_a_job_whose_model_is_slow_to_build_saves_a_step_within_30_s_of_a_restart` | The model sleeps for 31 s. | 25 |
| `test_a_prune_frees_a_bucket_that_has_no_room_at_all` | The bucket refuses every write. | 26 |
| `a_sweep_tells_zero_steps_from_one` | It has no race. | 50 |

The other expected failures run in the simulator, or compare bits and refusals that no timing decides. They were not looped.

A reviewer, a model that wrote none of them, read the changes to the first two and to the tests of archives and connections, and found each as strict or stricter.
It also accepted the unchecked changes to the tests of equal files, of memory and of lots, and the correction of the load checker (G81). Nobody has timed the read of a drop log that once took over nine minutes.

## After the fixes of notices and of kept work

A reviewer, a model, objected to the first form of the first row, and asked for the second and third. [Another reviewer](tests-changed-with-the-five-rules.md) checked the rest.

| Test | Change | Reason |
|---|---|---|
| The counts in `outliving.rs` | A step 5 that was computed again in full is left out of the sum, but only if the script has seen it begin while step 4 was unsaved, and the job restart after that. | The record used to say 0 for such a step, which was [a bug](../../bugs/step/lm1-rp7-a-step-of-two-passes-never-ends.md). |
| `random_jobs_keep_their_digest_whichever_hosts_are_lost_or_suspected_and_whenever` | It has its first two fates again. The form with notices is `so_they_do_if_some_of_those_hosts_have_a_notice`. | Notices had made its load gentler. |
| `the_digests_are_the_same_if_the_pass_ends_first_or_cannot_go_on` | A kill in its first scene must leave the pass going on, unless the victim is an only replica. | Its first form asserted that. |
| `sums_that_leave_a_replica_too_early_get_their_step_refused` | None. We tried its first planted fault again, one visit early, and seed 0 then broke no promise. | By our reading, a host learns its count of visits only after all have ended, so that fault can cut off only postponed gradients. |
| `nor_does_one_that_outlasts_the_slowest_hosts_task` | None. The simulator's long tasks no longer count as a deadlock. | A real task counts as computing. |
