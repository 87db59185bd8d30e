# N1072: missing copies that could not be made kept other jobs from a second rack

**How it showed.** An independent tester of the fix of [N995 and N998](n995-n996-n998-repair-that-cannot-succeed.md) cut off the only holder of one job's files, and let a second rack return. Another job never got a copy there.
That fix had caused it, before it was released.

**Cause.** Files that lacked a copy came before all others, even if every attempt at them had failed.

**Fix.** Once some holders have failed to give a file its copies, their files come last, for up to a minute.

**Test.** `files_that_cannot_be_sent_keep_no_other_job_from_a_second_rack`.

**Cost.** When such holders can send again, their missing copies can wait behind less urgent ones for that minute.
