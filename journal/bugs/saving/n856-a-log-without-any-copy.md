# N856: a finished job's log that had lost both copies was never copied again

**How it showed.** An independent tester of the fix of N630 replaced the disks of both hosts with such a log. The store still had it, but no copy was made, and a later loss of the store took it.

**Cause.** The repairer passed over a job whose log had no copy at all.

**Fix.** Such a job's log is written once more. That also copies the logs that an earlier version has left.

**Test.** `the_log_of_a_finished_job_is_copied_again_when_every_copy_is_lost`.

**Cost.** The first leader after an upgrade writes two small files for each job.
