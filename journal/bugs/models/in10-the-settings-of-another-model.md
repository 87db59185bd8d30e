# IN10. An early job's export took the settings of another model

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** A job of `14289529` exported the stop tokens of a model of the same sizes that had replaced its `init.path`.

**Cause.** The folder was recognised by its sizes.

**Fix.** Its weights must have the job's digest.

**Test.** `a_job_that_did_not_store_the_settings_of_its_folder_exports_them_while_that_exists`.

**Cost.** Such a job's export reads its initial weights three times, once for each file of settings.
