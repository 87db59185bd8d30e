# SU5: a hand-over spent the notice on one job's old steps, and lost another job whole

**How it showed.** An independent tester of suspected bugs, a model, found it. Two partners handed over eight steps of job `z`, and not the 1 MB of job `a`.

**Cause.** Files went in the order of falling job ids.

**Fix.** The files that each job's newest manifest names go first, and small jobs before large ones.

**Test.** `a_notice_that_is_too_short_for_all_files_saves_the_newest_step_of_every_job` in `crates/chaos/tests/departures.rs`.

**Cost.** The hand-over first reads those manifests, for at most a second.
