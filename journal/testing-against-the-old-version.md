# Which tests fail on `ea8e7e9`

A test of a fix should fail without it. For the defects found in `ea8e7e9`, we ran today's end-to-end tests against that commit's program, and read why each one failed.
Tests that reach inside the program cannot be run in that way, because the interfaces that they use did not exist then.

| Defect | Tests | On `ea8e7e9` |
|---|---|---|
| A flipped bit is saved | `bits_flipped_in_a_live_host_change_no_saved_step` | **Fails:** the fourth flip changed a saved step or failed the job. |
| A host computes wrongly, or panics | The rest of `integrity.rs`, and `cross_check.rs` | Not run. They spoil results through a hook that it lacks. |
| A large finite gradient fails the job | `huge_gradients_are_clipped_with_the_same_bits_on_any_hosts` | **Its job fails** at step 1 as "diverged", run by hand with `init_std = 1`, hidden 256 and 4 layers. |
| Dead links stall a job | The first three of `stalls.rs`, and `bench/pool/dead_links.py` | **Both [stalled for 14 to 25 s](dead-links.md#results).** |
| A job loses its hosts when the server restarts | `a_job_keeps_its_hosts_from_its_owners_other_jobs_when_the_server_restarts` | Not run, since it needs today's simulator. The defect was [seen there before the fix](a-new-leader.md). |
| Dense state is restored in one frame | None at that size | Not reproduced, since it takes over 1.43 billion dense parameters. Dense state is now cut into chunks, which their owners read one by one. |
| Admission leaves out the scores and the drop log | `admission_counts_router_scores_and_the_drop_log` | **Fails** on the scores. |
| The drop log lies on two hosts | `a_large_drop_log_is_spread_over_the_hosts_and_reads_like_that_of_one` | **Fails:** two hosts of six have all of it. |
| A job passes its memory or its disk | `a_job_that_takes_more_memory_…`, `a_job_that_drops_more_…` | They fail only because its hosts lack the flags that they set, which shows nothing. |
| Unread downloads block others | `unread_downloads_block_nobody_else_…` | **Fails:** the other user gets HTTP 429. |
| A dry run writes weights | `a_dry_run_writes_nothing_…` | **Fails:** a model appears in the data folder. |
| Lost data is not named | `a_job_whose_hosts_are_all_gone_is_named_…` | **Fails:** the job is never named. The other test of `lost_data.rs` fails in its set-up. |
| A damaged archive index | `a_damaged_archive_index_is_repaired_…` | **Fails:** archiving stops at the damaged index. |
