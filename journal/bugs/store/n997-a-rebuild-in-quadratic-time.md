# N997: the rebuild of a lost store took quadratic time in the number of jobs

**How it showed.** An independent tester emptied the store of a pool with 1,000 finished jobs. It gave no answer and saved no step for 93 s, and for 396 s with 2,050 jobs.

**Cause.** The repairer took a new inventory for each job whose record was behind the disks, and for each one every host read its whole folder.

**Fix.** A job that the register lists as at rest, and that has not been current in this term, cannot be running. So its record is rebuilt from the pass's own inventory of all jobs. Only if that blocks the job, and some host has not answered, are the hosts asked again.

**Test.** `a_lost_store_is_rebuilt_without_a_listing_for_each_job_that_has_ended`.

**Cost.** None. The rebuild still makes a few swaps for each job, one after another. The case with 1,000 jobs now answers after 13 s.
