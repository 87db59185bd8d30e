# L14: a narrow link to a host that only kept copies was never found if it was narrow from the job's start

**How it showed.** In the simulator a job on one host saved 21 steps a minute for good, with two healthy hosts idle. If the same link narrowed later, the job returned to 228.

**Cause.** Large saves fill a healthy link too, so a full link was only a mild symptom. That is charged only against an earlier, faster pace.

**Fix.** Once a holder's link has been full for 10 s, the host that writes to it times one transfer to a spare and one to the holder. If the second takes five times as long, the symptom is severe.

**Test.** `a_link_that_is_narrow_from_the_start_is_found` in `chaos/tests/liveness.rs` failed before.

**Cost.** A test moves up to 32 MiB. The job's own writes can make a healthy link fail it, which costs a restart. So the next test comes after 30 s at the earliest, and that time doubles with each.
A link that is narrower by less than five times is not found in this way.

**Second look.** The test fails without the fix. No holder was called narrow when all links were narrow alike, or all but the writer's. With every link at 200 kbit/s, though, the fix costs one restart in 400 s,
in which the writer cannot reach the holder. At 500 kbit/s it costs none.
