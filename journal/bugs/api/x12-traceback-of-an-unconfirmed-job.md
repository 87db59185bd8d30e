# X12: while a job was unconfirmed, every user saw its code's traceback

**How it showed.** Another user's `queue` showed the exception of a job whose newest step was in doubt.

**Cause.** The refusal to show such a job quoted its whole reason, and the queue and the job's status pass that refusal to any user.

**Fix.** For a job with its own code, the refusal says only what the pool doubts or lacks.

**Test.** `the_refusal_to_show_an_unconfirmed_job_does_not_quote_its_code`.

The case that first showed the bug can no longer set its scene. It plants a shard of the next step, from which a new leader used to guess that the step might have been saved. [Witnessed records](../../decisions/store/witnessed-records.md) replaced that guess,
so the job is now shown. The test therefore marks the view of a failed job as unconfirmed itself, and calls `check_current`, from which the queue and the job's status both take their text. It does not go through HTTP.
`test_an_unconfirmed_job_shows_no_other_user_its_traceback` does. In it real code fails, and the next leader cannot confirm the job because no host can store its submission.

**Cost.** While the job is unconfirmed, its owner does not get the traceback in that refusal either.
