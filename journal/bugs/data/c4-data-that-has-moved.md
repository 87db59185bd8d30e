# C4: no command could read a folder whose data had moved

**How it showed.** `status`, `export` and `fork` on the folder of a `run` failed with an error about `--data-root`, a flag that the user never gave. A fork could not name another copy of the data either.

**The cause.** `run` made its job's paths the cluster's roots, and a server ended if a root was missing.

**The fix.** `run` sets no roots, since its only client is its owner, and those that an earlier `run` set are dropped. A server starts with a missing root and warns. Jobs can read under it once it appears, unless its path has a link.

**Test.** `a_folder_can_be_read_and_its_job_forked_after_the_data_has_moved`.

**The cost.** A misspelt `--data-root` of `trimtab server` is a warning, and an error only when a job is submitted. `cluster up` still refuses it.

**Folders of `4fcd48e`.** The first fix never recognised their roots, because it looked for a path in JSON whose quotation marks were escaped. Such a job could not be forked once its data had moved.
The recorded job is now parsed, and only in a folder that this version has not yet started. The test is `the_job_of_an_earlier_versions_run_can_be_forked_after_the_data_has_moved`.
