# Estimates. A job file was checked against another user's job

**Found by** a reviewer of the code, a model.

**How it showed.** It was found by reading. An estimate or a submission under another user's id was bound against that job, so its answer could depend on that job's keys.

**Cause.** Only the last stage of a submission checked the owner, and an estimate has no such stage.

**Fix.** Admission refuses the id before it looks at the job.

**Test.** `an_estimate_is_not_made_against_another_users_job`.

**Cost.** None.
