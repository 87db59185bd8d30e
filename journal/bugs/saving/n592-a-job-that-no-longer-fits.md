# N592: a job was refused for the disk space that it had taken itself

**How it showed.** An independent tester of the core found it. A `run` was killed at step 170 of 200, and the next `run` said that the job did not fit. Without the kill it finished.

**Cause.** Admission compared what the whole job needs with the space that was free, also for a job that had saved most of its kept steps, and for a fork, which keeps none of its parent's earlier ones.

**Fix.** A job that has saved a step is not checked for disk space again. It stalls with the reason if the disks do fill up. A fork is checked for its own steps alone.

**Test.** `a_job_is_not_refused_for_the_disk_space_that_it_has_taken_itself`.

**Cost.** A job that is submitted again to keep more steps than fit is no longer refused for that.
