# E46: a capped link beside long steps

**Found by** the project's run on 16 machines, where the experts served 31 s after one link was capped.

**How it showed.** That time did not repeat in the simulator. With steps of 13 s and one link of eight capped to a twentieth, the experts served 19 and 21 s after the cap. The run on machines was not repeated, so its 31 s stand.
The scene showed another fault: the host was taken back after 32 s, still capped, since it had "passed its tests".

**Cause.** A link's test moves a step's bytes, up to 16 MiB. It ran out of time on the healthy hosts too, and any result was then normal.

**Fix.** A test that no healthy host has finished counts as failed, and the next has a quarter of its bytes.
A sound host had gone with the capped one, so round trips that are [excused](sz2-links-that-the-job-fills.md) can no longer put a further host in doubt.

**Test.** `a_job_with_long_steps_serves_within_30_s_of_a_cap_and_keeps_that_link_out` in `crates/chaos/tests/narrow_links.rs`.

**Cost.** On such links, a healed host returns a few rounds of tests later.
