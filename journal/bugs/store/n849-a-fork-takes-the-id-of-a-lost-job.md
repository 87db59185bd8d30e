# N849: a fork could take the id of a job that waited to be submitted again

**How it showed.** An independent tester of the core lost the store and both copies of a job's submission, and then forked another job under that id. The repairer removed every step of the lost job.

**Cause.** A submission is refused an id under which the disks have another job's steps. A fork or a restore was refused it only if those steps were beyond its own first one.

**Fix.** An import makes the same check as a submission.

**Test.** `an_import_of_another_job_is_refused_that_id_too`.

**Cost.** One more inventory, and only for an id that has steps without a record.
