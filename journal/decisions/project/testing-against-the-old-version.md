# Which tests fail on the version that had the defect

A test of a fix should fail without it. So we run today's end-to-end tests against the old commit's program, and read why each one fails.

## `e16754d`

These defects let one sick host, or one user's job, stop a pool. The numbers are those of the report that found them. A test that reaches inside the program was *ported*:
we gave its steps and its assertion to the old code, through the old interface.

| Defect | Test | On `e16754d` |
|---|---|---|
| 2. A dry run stalls the leader | `a_job_that_is_absurd_to_plan_or_to_route_is_refused_by_its_key` | **Fails:** the pool gives no answer to the first dry run. |
| 3. A job's hung data stops other jobs | `a_job_whose_data_hangs_stalls_alone_and_goes_on_when_that_has_healed` | **Fails:** the other job has not ended after 240 s. |
| 4. A cancelled job keeps its hosts' threads | `a_cancelled_job_that_never_yields_is_killed`. The test of defect 2 has the job of 2^20 partitions. | **Fails:** the threads are still there after 240 s. |
| 5. A slow disk | `audit/sick_host.py` with `slow-disk` and `very-slow-disk` | **Fails:** the host stays, and the job has 9% and 1% of its pace. |
| 6. A blocked log | `a_log_that_nobody_reads_stops_neither_a_server_nor_a_host` | **Fails:** the job stops. |
| 7. A read that retries for ever | `audit/sick_host.py` with `retrying-read` | **Fails:** no step is saved in the fault's 60 s. |
| 8. A link of 2 Mbit/s | `audit/sick_host.py` with `narrow-link` | **Fails:** the host stays, and the job has 4% of its pace. |
| 9. A host or leader that stutters | `audit/sick_host.py` with `stutter` and `leader-stutter` | **Fails:** the host stays and no standby takes over. The job has 8% and 22% of its pace. |
| 10. Dry runs on a hung mount | `requests_that_hang_on_one_users_data_take_nobody_elses_turn` | **Fails:** the other user's submission gets no answer. |
| 12. One pool of tickets | `finished_tickets_are_bounded_for_each_user_and_refuse_nobody`, ported | **Fails:** the 1,025th ticket gets HTTP 429. |
| 14. One lock for `verify` | `one_users_check_does_not_make_anothers_wait` | **Fails:** the other user's check waits. |
| 17. The sandbox lowers its score | That attack of `it_sees_no_other_process_and_gains_no_privilege`, ported | **Fails:** the attack succeeds. |
| 17. Brief children are not counted | `brief_children_that_nobody_reaps_are_counted`, ported | **Fails:** 0.19 s of 3 s are counted. |
| 18. A thread sleeps under a lock | The case `locked` of `a_process_ends_when_it_asks_for_more_than_its_limit_however_it_asks`, ported | **Fails:** the process lives on, and the lock is still held after 10 s. It was never provoked in a host. |

Defect 12 also has an end-to-end test, `one_users_checks_do_not_use_up_anothers_tickets`. It fails on `e16754d` only if the machine answers 1,024 checks in the 30 s for which a ticket is kept,
and on a busy machine it passed there twice. So we added the test above, whose clock stands still.

`./test.sh` covers defects 5, 8 and 9 in the simulator's `slow.rs` and in the nemesis, and defect 7 in the coordinator's `stuck_hosts.rs` and `deadline.rs`. None of those can judge the old version. `sick_host.py` was written for that.
On `a3b4286` all six of its cases held, on the same busy machine: the longest gaps between saved steps were 3.6 s and 8.8 s for the disks, 14.1 s for the read, 4.4 s for the link, and 2.8 s for both stutters.

## `ea8e7e9`

Tests that reach inside the program were not ported for this version.

| Defect | Tests | On `ea8e7e9` |
|---|---|---|
| A flipped bit is saved | `bits_flipped_in_a_live_host_change_no_saved_step` | **Fails:** the fourth flip changed a saved step or failed the job. |
| A host computes wrongly, or panics | The rest of `integrity.rs`, and `cross_check.rs` | Not run. They spoil results through a hook that it lacks. |
| A large finite gradient fails the job | `huge_gradients_are_clipped_with_the_same_bits_on_any_hosts` | **Its job fails** at step 1 as "diverged", run by hand with `init_std = 1`, hidden 256 and 4 layers. |
| Dead links stall a job | The first three of `stalls.rs`, and `bench/pool/dead_links.py` | **Both [stalled for 14 to 25 s](../scheduling/dead-links.md#results).** |
| A job loses its hosts when the server restarts | `a_job_keeps_its_hosts_from_its_owners_other_jobs_when_the_server_restarts` | Not run, since it needs today's simulator. The defect was [seen there before the fix](../scheduling/a-new-leader.md). |
| Dense state is restored in one frame | None at that size | Not reproduced, since it takes over 1.43 billion dense parameters. Dense state is now cut into chunks, which their owners read one by one. |
| Admission leaves out the scores and the drop log | `admission_counts_router_scores_and_the_drop_log` | **Fails** on the scores. |
| The drop log lies on two hosts | `a_large_drop_log_is_spread_over_the_hosts_and_reads_like_that_of_one` | **Fails:** two hosts of six have all of it. |
| A job passes its memory or its disk | `a_job_that_takes_more_memory_…`, `a_job_that_drops_more_…` | They fail only because its hosts lack the flags that they set, which shows nothing. |
| Unread downloads block others | `unread_downloads_block_nobody_else_…` | **Fails:** the other user gets HTTP 429. |
| A dry run writes weights | `a_dry_run_writes_nothing_…` | **Fails:** a model appears in the data folder. |
| Lost data is not named | `a_job_whose_hosts_are_all_gone_is_named_…` | **Fails:** the job is never named. The other test of `lost_data.rs` fails in its set-up. |
| A damaged archive index | `a_damaged_archive_index_is_repaired_…` | **Fails:** archiving stops at the damaged index. |
