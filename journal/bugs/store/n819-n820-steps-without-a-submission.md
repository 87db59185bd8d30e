# N819, N820: the steps of a job that had lost its submission were not safe

An independent tester of the core found both, by destroying the store and the two disks that had a job's submission. Its steps were whole on two other hosts.

**How they showed.** `drain` let those hosts go without copying anything, and the steps were lost with them (N819). A fork could not be submitted again, so no command reached its steps (N820). The message said that no host had a copy.

**Cause.** The repairer looked only at jobs that have a record. No submission could create a fork, since that has no step 0 to begin with.

**Fix.** Every file without a record, other than those of an import, is kept at two copies, and a drain waits for those. A fork's job file is accepted under an id whose manifests on the disks have its fingerprint,
and its record begins at the newest of them that is proved. The message says that steps are left.

**Tests.** `a_drain_moves_the_steps_of_a_job_that_waits_to_be_submitted_again` and `a_fork_that_has_lost_its_submission_goes_on_once_it_is_submitted_again`.

**Cost.** Such files take the space of two copies until the job is submitted again and deleted, and only two even if it had asked for three. A fork's owner must have kept its `job_file`.
