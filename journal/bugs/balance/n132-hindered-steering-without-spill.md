# N132: Without spill, hosts were not level if steering was hindered

**How it showed.** Five experts on three hosts, with `balance.spill = false`, `slices = 1`, `count_lag = 30` and no dither, trained on one repeated line. Over 100 steps the busiest host had 1.38 times the mean.

**Cause.** The fix of [T2](t2-level-hosts.md) trusted `steer` to keep the experts level, whatever its settings.

**Fix.** Hosts also spill all the same if `count_lag`, `slices`, `group_tokens` or `steer.dither` differs from its default. The same job now has 1.01.
Nothing told a user that the key was overridden, so `--dry-run` now says so, and its plan has the field `forced_spill`.

**Tests.** `jobs_that_once_were_not_level` in `crates/job/tests/level_hosts.rs` has such a job, with made-up demand.
`a_dry_run_says_if_hosts_would_spill_although_the_job_turns_that_off` in `crates/cli/tests/end_to_end/run.rs` checks the decision and the message.

**Cost.** Such jobs borrow weights although they asked not to. No bit changes.
