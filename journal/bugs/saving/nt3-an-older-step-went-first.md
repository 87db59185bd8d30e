# NT3: one job's older step was handed over before another's only stable copy

**How it showed.** An independent tester of notices, a model, gave notice to two stable hosts. They spent it on a superseded step of one job, and left another job on a spot host alone.

**Cause.** Files were ordered by their risk before their age.

**Fix.** Last copies of either kind are ordered by age first. That alone failed the test, since an idle partner began second copies, which also read from the busy host. Those and older steps now wait for all their holders.

**Test.** `one_jobs_last_stable_copy_goes_before_the_older_steps_of_another` in `crates/chaos/tests/departures.rs`.

**Cost.** A kept step that no staying host has now waits for newest steps that a spot host still has.
