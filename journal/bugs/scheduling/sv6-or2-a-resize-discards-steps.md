# SV6, OR2. Submitting a job again discarded all steps since its last save

**Found by** independent testers of saving and of orders, which were models.

**How it showed.** With `save.every = 1000`, a job that was resized after 50 steps began again at step 0.

**Cause.** A changed job file raises the generation, which fences the running one at once. Only a pause saved first.

**Fix.** Every change of the job file first has the finished steps saved, as a pause does. The fence stays, so hosts never hold another job than the record's.

**Test.** `a_job_that_is_submitted_with_other_settings_first_saves_its_finished_steps`.

**Cost.** Such a submission may take up to 20 s longer. As with a pause, the step in progress and any that begins during the save are computed again, and so are steps whose save outlasts those 20 s.
