# JB1, JB4, JB6. Three fixes of binding each left a case

**Found by** an independent tester of the fixes to job files, a model.

**How it showed.** The fork that `run` printed had `balance.leaves_full_groups=VALUE`. A saved job's reported file gave other digests with `spikes.skip_above`. A lost folder behind a link beside the job file still stopped `run`.

**Cause.** The first two fixes knew only the keys of their own day, and the third did not follow a dangling link.

**Fix.** Any rule that becomes unset is left out or named as the file names it. The report pins all later rules, and such a link is followed.

**Test.** `the_keys_that_binding_sets_stay_out_of_a_suggested_fork_and_in_a_report`, and the test in `crates/cli/tests/end_to_end/lost_folder.rs`.

**Cost.** None was measured.
