# SU15: a job from an earlier release's archive was marked for another pool's host

**How it showed.** An independent tester of suspected bugs, a model, had a host of the same name quarantined in the new pool.

**Cause.** An index that names no pool was taken for this pool's.

**Fix.** It is this pool's only if the pool has a record of that job.

**Test.** `a_job_whose_index_names_no_pool_is_not_marked_for_a_host_of_the_pool_that_restores_it`. It fails on the program before the fix.

**Cost.** None.
