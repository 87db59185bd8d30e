# Tests that changed with the fixes of hand-overs, the register and large jobs

A reviewer, a model that wrote none of them, read the changes from 51915c4c to de3d0790, less e31e8e88 to ff53ba0e. It ran nothing.
Four changes loosen a fault test and must be restored. Three more leave a gap that should be closed.

**What we did about it.** All four are restored as the reviewer asked, and pass. The first passes in its first form, with no allowance. Of the three gaps, the first is closed by `a_second_trouble_before_a_saved_step_discards_all_work_and_so_does_a_grave_fault_at_once`.

**One more change came afterwards.** The fixes moved the draws of `pipelines_of_whole_layers_pass`, and its seed 2 then showed an open bug: a host had 1.3125 times the mean load in its only step, which no fault touched.
We did not fix that, since the proposed change to dealing moves every other seed too. The seed stays, and is judged on every other promise. Its load alone is now an expected failure, `a_host_that_is_lost_after_one_step_without_a_fault_was_level`, which fails CI as soon as the seed holds again.
A third reviewer, a model, found the four restorations right, and asked that only this very ratio, host and step be excused, which is now so. It also objected that the test was right and that the system is not fixed. That objection stands, and nobody has found the commit that moved this seed's draws.
[The planner has since been fixed](../../bugs/balance/rp3-g55-a-full-replica-and-whole-visits.md), and the excuse and its expected failure are gone.

**Three more came when all fixes first ran together.** A fourth reviewer, a model, accepted the last, and **objected to the first two.**
The checker excused every seed whose servers are cut off. It has been restored since, now that [a listing carries its host's notice](../../bugs/saving/a-notice-that-the-leader-had-not-heard.md). The second test's timing was changed after a failure, so a test of an early cut should demand that the host is taken back.

| Test | What failed | Change |
|---|---|---|
| The checker of `sim --notices` | In seed 36 the servers were cut off, and the leader let one leaver go onto another whose notice it had not yet heard. That one had every file, and 24 s left. The checker counted it as gone. | If the servers were cut off, a fellow leaver that still runs counts as staying at another's early exit. Its own exit and the end of all notices are judged as before. This is looser for those seeds. A listing that carried the notice would let the leader know. |
| `nobody_is_left_out_for_a_link_that_was_silent_for_a_while_and_passes_its_probes` | Its link was cut after the first step. By its log and the code, probes had begun early because no step had been timed, and they failed, so the host was rightly left out. | It waits 10 s before the cut, so that the probes begin after the report. Its cut and its assertions are the same. |
| `a_job_leaves_slow_disks_in_time_although_only_its_own_process_waits_for_one` | This expected failure searched its seeds for over ten minutes. | Seed 460, which shows the bug, comes second. All others stay. |

The planted bug of history before state was then first caught by seed 407. Its test now forces the scene, and runs it with and without the bug.

## Must be restored

| Test | Change | Verdict |
|---|---|---|
| `steps_are_saved_although_every_pass_has_a_change` and `so_they_are_if_a_pass_takes_a_quarter_of_an_hour` | Since 20a90376, `churn` waits until a fifth of a pass has gone by before each strike. | **Weaker: its timing was loosened.** Digests and progress are no longer checked for a strike early in a pass. The documents excuse only a loss while the weights are being sent, and that excuses only the count. **Restore** the timing of db5523ab, with the same seeds, 20 strikes and digests. Add `MICROBATCHES` to `lost` only for a strike while the weights are being sent. If it then fails, keep that form as an expected failure with a known issue. The present form may stay beside it. |
| The two tests of `forgotten/unheard.rs` that use `with_spot_hosts` | Since f716d1bd, every violation that ends in "on no stable host" is dropped after the script. | **Weaker.** The reason covers only the step whose stable copy the script has wiped. The filter also hides later steps that are confirmed on spot hosts alone, and the first test goes on to save two more. **Restore** the check for every step after the one that was committed when the disk was wiped. |
| `so_they_do_if_some_of_those_hosts_have_a_notice` | Since db5523ab, `Pool::lose` keeps rank 0's notice from the pass. | **Weaker: its workload was loosened.** A real host passes that notice on, and the steward then ends the pass, so these random jobs never compare a digest after that ending. `progress.rs` has only fixed scenes of it. **Restore** it by removing `.filter(\|&it\| it != 0)`. The change from `hand_in` to `ask_to_leave` is fine. |
| `a_job_leaves_slow_disks_in_time_although_only_its_own_process_waits_for_one` | Its seed 133 became 312 to 999. It is an expected failure. | A range is stricter than one seed, and the limits are the same. But the seed that first showed the bug is gone, so a fix would not have to pass it. **Restore** it with `[133].into_iter().chain(312..1000)`. |

## Accepted, with a gap to close

| Test | Change | Verdict |
|---|---|---|
| `a_frozen_process_that_was_killed_is_like_a_lost_host_and_a_stuck_one_that_lives_loses_its_own_work` | It used to demand that a stuck process cost all finished work. Now only that host's goes. | It follows a deliberate change of rule. But the safeguard that replaces the old rule has no test. **Add** one in which a second trouble before a saved step stops every host, and so does a grave fault at once. |
| `test_routers_that_are_cut_into_chunks_take_over_the_bias_on_any_hosts` and `test_a_router_with_an_input_of_its_own_has_the_jobs_loss_in_transformers` | Both now set `rules = 0`. Neither is a fault test. | As strict for earlier jobs, but they no longer test new ones. **Add** a run of each with the default rules and a real rate, for the equal digest on three hosts and for the equal loss. *Both now have that run, and pass.* |
| `nothing_is_lost_that_the_links_could_have_carried` and `no_answer_goes_back_after_full_disks_restarts_and_a_lost_store` | Both are new. The first went from 100 seeds to 60 before it landed, for time. The second gives no forks or deletions. | No earlier test was loosened. But their authors report losses in 15 of 1,000 fresh seeds of `sim --notices`, and failures of seeds 88040 and 88315 among 400 of the register's, with no expected failure for either. **Add** a failing seed of each as an expected failure, with its known issue. Seeds 60 to 99 should be run once, and their result recorded. |

## The earlier reviewer's objections

| Test | Change | Verdict |
|---|---|---|
| `sums_that_leave_a_replica_too_early_get_their_step_refused` | None. The journal says why the first planted fault no longer fires. | Met, in the second way that was offered. The code bears the reason out: a host learns its count only after the steward has heard every counted visit end. No real host is yet shown to report a list that lacks exactly one visit. |
| `random_jobs_keep_their_digest_whichever_hosts_are_lost_or_suspected_and_whenever` | It has its first two fates again. | Met. It has the same 24 seeds and draws, compares digests with 16 and 32, and demands that half of these runs be spared. |
| `the_digests_are_the_same_if_the_pass_ends_first_or_cannot_go_on` | Its two kills in the first scene assert survival and the count. | Met. But `fewest_replicas` gives 0 if it has seen no marker, which would skip both assertions in silence. It would be safer to assert that it is above 0. |
| The counts in `outliving.rs` | Step 5 is left out only if it had begun while step 4 was unsaved, and the job then restarted. | Met. The wait keeps its limit of 600 s. It looks every 5 ms in place of 100, so phases shorten up to 95 ms sooner, after step 4 is saved. |

## Accepted

| Test | Change | Verdict |
|---|---|---|
| `a_dispute_marks_a_fork_that_was_made_before_it_although_its_parent_is_deleted` | In 8a93726a the fault stays on until the parent is deleted. A mark for the sound host replaces the check that the faulty one is not quarantined. The fork now trains one step in place of being cancelled, which the commit's message omits. | The old test was wrong, and this one is as strict. The dropped check served to show that the mark came from a dispute, and the sound host's mark shows that directly. The fork is still unmarked before, and has the parent's marks and fails `verify` afterwards. |
| `a_host_that_leaves_right_after_it_has_made_up_for_a_lost_one_was_level` | This expected failure has 8 seeds, and skips a draw that would kill both stable hosts. | Stricter. Seed 0 still comes first, the limit is still 1.3, and no job could save in the skipped scene. |
| `a_job_with_room_for_three_steps_goes_on_while_repair_pins_one` | It lost its mark, and runs seeds 12 to 63. | Stricter, and it keeps its first seed. Nobody has isolated the change that cured it. |
| `every_step_that_is_computed_again_counts_its_microbatches`, `one_host_of_two_shows_a_running_job_though_the_server_died_with_the_other`, `one_host_of_two_shows_no_order_that_the_other_had_no_room_for` and the case `gradients_mixed_in_large_batches` | They are no longer expected failures. | Stricter, with the same scenes. |
| `nor_does_one_that_outlasts_the_slowest_hosts_task` | None, but every simulated trainer now counts as moving while it computes. | The simulator was wrong: a real task under way counts as computing. The allowance ends with the task, so a deadlock still shows. Real hosts are unaffected. |
| `a_job_fails_the_second_time_that_it_passes_a_limit` | It is deleted, for two tests in `breaches.rs`. | It asserted the rule that was the bug. The new tests pin the new rule exactly. `a_job_that_takes_more_memory_than_estimated_fails_alone` is unchanged, and still shows that such a job fails. |
| `the_silence_of_an_earlier_release_puts_a_host_behind_only_after_a_while` | It is renamed, and also looks after 4 s. | Stricter. Its demands after 3 s are the same. |
| `no_deadline_releases_a_host_that_may_have_the_last_good_copy` | It covers spot hosts, and demands a confirmed copy. | Stricter. |
| `a_service_holds_only_a_few_files_however_many_callers_it_has` | Its exact count went from 4 to 5 in 34882e86. No list of changes had this. | The fifth file is the job's new corner, which the journal describes. The count is still exact and below the 7 callers. The bound now grows with the number of jobs, which it does not test. |
| `resume_after_refused` in `forgotten/attempts.rs`, and `the_partial_file_of_a_dead_writer_does_not_wait_for_the_scrubbers_pass` | The first also brings back a store with the attempts. The second writes its file within the pass. No list had these. | Stricter, with the same limits. |
| `no_work_counts_that_has_passed_a_host_which_was_never_checked` | In de3d0790 it kills both neighbours in place of one. | Its assertion is the same, and the scene now leaves the faulty host wholly unchecked. |
| `if_all_hosts_leave_with_some_state_the_first_goes_and_the_others_wait_for_it` | This new expected failure has hung reads in place of a hung disk. | The change forces the overlap that it is about. It and two others in `releases.rs` expect only "left == right", which any failed `assert_eq!` gives. Each should have its own message. |
| The other unit tests of `lots/offers.rs`, `marks.rs`, `pool_files.rs` and `prune_tests.rs`, and the helpers of `replay.rs` | They follow new signatures, and gain cases. | As strict or stricter. |
| `chunks_without_an_experts_tokens_do_not_outvote_the_one_that_has_them`, and two other tests of `absorption.rs` | The first is deleted, and the others try one fit in place of two. No list had this. | The fit that they tested is gone. The earlier jobs' fit keeps its checks. |
| `test_a_busy_expert_whose_tokens_point_away_from_the_mean_does_not_run_away` | It moved to `test_learned_bias.py`, with another model and a real rate. | As strict. It keeps its control, bounds every weight's move, and adds a fork. |
| The side files' test in `job/tests/import.rs` | It sets `rules=0`. | As strict; a new job's rules would hide the protocol that side files need. |
| `so_is_one_under_two_roots_or_under_a_root_and_where_its_client_finds_it`, `test_nor_does_a_client`, the Slurm test of a fleet that stops, and the Megatron checks | An ambiguous `./only` is now refused, the code's folder has a misleading name, and the last two gain cases. | As strict or stricter. |
| The helpers in `random_orders.rs`, `namesakes.rs`, `memory.rs`, and the simulator's client and departures | They were rearranged, and the client also finds a job by its id. | Earlier tests keep their draws, limits and checks. |

## New expected failures

| Test | Change | Verdict |
|---|---|---|
| `a_sweep_tells_zero_steps_from_one` | New, with real processes. | No timing decides its refusal, so it cannot pass by chance. |
| `test_a_steered_model_loads_a_stock_checkpoint` | New, with real processes, and strict. | The loader always asks for the missing state, so it cannot pass by chance. Any other error fails the test. |
| The case `W3` | New, with real processes. | It can pass by chance, but it is marked `racy`, so that does not fail CI. A pass proves nothing. |
| `passes_counted_by_an_iterator` | New among the models that train wrongly in silence. | Its step decides it, and no clock. |
| All others | New, in the simulator or in a unit test. | They use no real time. Those in the simulator can still change when a message moves its draws. |
