# SV10: the leftovers of a first save kept their job from starting

**How it showed.** An independent tester of saving, a model, found it. A host restarted during the first save, and the job stayed at step 0.

**Cause.** A job without a saved step needed its whole estimate free, and its leftovers go only once it has hosts.

**Fix.** A job that has any state on the disks is treated like one that has saved a step. The leftovers stay, since they may be a step to adopt.

**Test.** `the_leftovers_of_a_first_save_do_not_keep_its_job_from_starting` in `crates/chaos/tests/needs.rs`.

**Cost.** Such a job may try a disk that is too small, and then leaves it.
