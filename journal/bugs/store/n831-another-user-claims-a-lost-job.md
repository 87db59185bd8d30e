# N831: any user who knew its job file could take a job that had lost its submission

**How it showed.** An independent tester of the fixes destroyed the store and the submissions of one user's fork. Another user submitted its job file under that id, exported its weights and deleted it.

**Cause.** Nothing but the submission said who owned a job. [N820](n819-n820-steps-without-a-submission.md) opened this to forks, whose weights cannot be computed from their job file.

**Fix.** The register lists the owner of each job that is not deleted. Only that user or an administrator may submit under the id of a lost job.

**Test.** `only_its_owner_gets_the_steps_of_a_job_that_has_lost_its_submission`.

**Cost.** The register has one more field for each job. A job that was lost under an earlier version has no known owner, and could be claimed by anyone who had its job file, until [N942](n942-a-lost-job-whose-owner-is-not-known.md).
