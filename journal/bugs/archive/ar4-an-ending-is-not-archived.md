# AR4: a job that ended at an archived step was not archived again

**How it showed.** An independent tester of the archive, a model, cancelled a paused job. Its index still said that it was paused, so a prune took its last step.

**Cause.** The leader compared only steps and marks.

**Fix.** It also compares the submission's version. An index that an earlier release left so is corrected at the next check, if its pool still has the job.

**Test.** `the_end_of_a_job_is_archived_although_its_step_was_before`. It fails on the program before the fix.

**Cost.** One more index for each change of a job at rest.
