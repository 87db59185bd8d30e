# AR12, E32: prunes kept a restore from finishing

**How it showed.** An independent tester of the archive, a model, archived and pruned a job every two seconds. A restore of 20 s had not ended after 80 s.

**Cause.** Each prune removed the step that was being read.

**Fix.** A restore that a prune has overtaken takes a lease, and prunes leave its job alone. Other restores still write nothing.

**Test.** `test_a_restore_ends_although_its_job_is_archived_and_pruned_whenever_it_reads_a_step` and `a_job_is_not_pruned_while_a_restore_has_a_lease`.

**Cost.** That job is pruned later. A restore that may not write to the archive, or that runs beside prunes of `1e2aad9c`, can still be overtaken again.
