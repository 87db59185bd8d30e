# L4: jobs that needed over 30 minutes to save a step preempted each other for ever

**How it showed.** Two users each had a job with `save.every = 1000` that needed the whole pool. In the simulator neither saved a step in four hours.

**Cause.** After 30 minutes a job counted as settled, even if it was healthy and had saved nothing on its hosts.

**Fix.** A job that has saved nothing keeps its hosts, unless it has been stalled for 30 minutes or three of its generations have failed on them. So that a large
`save.every` cannot hold the pool, the leader orders it to save its next step once it has had 30 minutes and another job waits. All hosts must agree on that step, so
until a generation's first save, rank 0 broadcasts after each skipped step whether the next is to be saved.

**Tests.** `jobs_with_very_long_steps_make_progress_when_they_take_turns` and `a_job_that_is_stalled_or_keeps_failing_does_not_keep_the_pool` in `scheduler/tests`,
and `a_job_that_saves_seldom_saves_a_step_before_it_is_preempted` in `chaos/tests/liveness.rs`.

**Cost.** There is a new order, and one small broadcast for each step that is skipped before a generation's first save. Such a job may save a step that is no multiple of
`save.every`. Others wait for 30 minutes and up to three steps, however long those are.
