# N1222: one job that could not be archived slowed the archiving of all

**How it showed.** It was a lead on the fix of [N1141](n1140-n1141-history-that-is-only-away.md), which a developer confirmed on real processes. While the update of one job kept failing, every other job was archived only once in 30 s.

**Cause.** The pause after a failure applied to the whole pass.

**Fix.** It applies to the job that has failed.

**Test.** `a_job_that_cannot_be_archived_does_not_set_the_pace_of_the_others`.

**Cost.** None.
