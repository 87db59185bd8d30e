# N1070, N1071: a job that waited in the place of a lost one did not protect its next step, and could not be deleted

**How it showed.** An independent tester of the fix of [N890](n859-n890-a-restore-while-hosts-are-away.md) found both on real processes.

- **N1070.** While a restored job waited for absent hosts, the present parts of its later step were not repaired, and `drain` let their only holders go. `b61307b` has this too.
- **N1071.** Such a job could not be cancelled, and so not be deleted. The fix of N890 had caused that, before it was released.

**Cause.** With a record, the id's files were no longer orphans, and files beyond a record count only if a later step is known (N1070). Only a job that has ended can be deleted (N1071).

**Fix.** While the job waits, every file beyond its step is in doubt, and keeps its copies. `delete id:JOB --force` gives such a job up, as it does one that has lost its step.
Another tester found that the command still asked for the job's status first, and waited. It no longer asks.

**Tests.** `the_next_step_of_a_restored_job_keeps_its_copies_while_the_job_waits`, `a_restored_job_that_waits_can_be_deleted` and `a_forced_deletion_by_id_does_not_ask_for_the_jobs_status`.

**Cost.** A host with such files keeps draining until the absent hosts have returned or are forgotten.
