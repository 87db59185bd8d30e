# E22. An earlier job's export lacked the settings of its folder

**Found by** the project's own notes.

**How it showed.** The export had no `generation_config.json`, and another context length.

**Cause.** Jobs of `14289529` and earlier did not store them.

**Fix.** The export of such a job reads them from `init.path`, if that still has a model of the job's sizes.

**Test.** `a_job_that_did_not_store_the_settings_of_its_folder_exports_them_while_that_exists`.

**Cost.** Such an export opens the folder. If that is gone, nothing has the settings.
