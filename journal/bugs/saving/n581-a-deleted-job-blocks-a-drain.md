# N581: a deleted job kept hosts from being drained for good

**How it showed.** Two independent testers found it, those of the core and of the operator's tools. A user submitted a job with more `save.copies` than the pool had hosts, and deleted it. No host could be drained from then on.
A deleted job with three copies likewise kept a pool from shrinking to two hosts. Its job file stayed on the disks too.

**Cause.** A deleted job's submission stays for good, and the repairer wanted as many copies of it as the job had asked for.

**Fix.** Where no step is at stake, since the job is deleted or has saved none, the repairer wants no more copies than there are hosts to take them, and never fewer than two for that reason.

**Test.** `a_job_without_steps_that_wants_too_many_copies_keeps_no_host_from_being_drained`.

**Cost.** None.

**Attacked.** A second tester showed that one full disk still kept a drain from ending. A deleted job now wants two copies at most, and a drain waits for no more than two of a job without steps. The test has such a disk.
