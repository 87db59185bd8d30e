# N597: a job at rest lost a step that had been saved twice

**How it showed.** An independent tester of the fixes of N560 and N561 found it, on real processes and on `27ee6b4` too. A job's last step was given up and saved again, and the store then went back to the first commit of it.
The two hosts with the second manifest came late. The job was shown on the files that had been given up, and the repairer removed the true ones. A paused job kept its files, but said that data was lost.

**Cause.** Those fixes covered only running jobs. For a job at rest the register's hash, its list and the marker of a pause all compared steps, and not the generations that had saved them.

**Fix.** The list never goes back to an earlier generation's manifest of the same step. A job at rest is not current while it lacks that one, by the rule that running jobs follow, and a marker moves a record on to it.

**Test.** `a_job_at_rest_on_a_step_that_was_computed_again_is_not_shown_on_the_one_that_was_given_up`.

**Cost.** Such a job has no status while only absent hosts have the later manifest.
