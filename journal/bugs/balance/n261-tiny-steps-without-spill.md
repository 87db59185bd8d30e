# N261: Without spill, hosts were not level if a step had too few tokens to steer by

**How it showed.** An attack on the fix of [N132](n132-hindered-steering-without-spill.md) trained 60 small random jobs with `balance.spill = false` on repetitive text.
One had ten experts and two tokens a step, and over 100 steps the busier of its two hosts had 1.58 times the mean. The others stayed below 1.24.

**Cause.** `steer` at its default settings was trusted to keep the experts level, even where a step has fewer assignments than experts.

**Fix.** Hosts also spill all the same if an expert's share of a step is below 16 assignments.

**Test.** `a_dry_run_says_if_hosts_would_spill_although_the_job_turns_that_off` in `crates/cli/tests/end_to_end/run.rs` has such a job.

**Cost.** Such jobs borrow weights although they asked not to. No bit changes.

**Attack.** Two tokens a step now give level hosts, and so do sequences of one or two tokens, but tiny partitions of a larger step did not ([N420](n420-tiny-partitions-without-spill.md)).

Its test fails with the fix switched off.
