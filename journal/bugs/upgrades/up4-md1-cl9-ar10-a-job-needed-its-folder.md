# UP4, MD1, CL9, AR10. A job could not be resumed or changed once its `init.path` was gone

**Found by** four independent testers, of upgrades, published models, clients and the archive, which were models.

**How it showed.** `run` and `submit --id` exited with 2, although the manual says that no job needs the folder after its first saved step.

**Cause.** Parsing took the model's keys from the folder, and binding hashed its weights, also for a job that had begun.

**Fix.** If a file of that very folder is missing, the job's own keys and digest stand in for it. A folder that is there is still read, so replaced weights are refused.

**Test.** `a_job_is_resumed_and_changed_without_its_folder_and_other_weights_are_still_refused` and `test_a_job_is_submitted_again_once_its_folder_is_gone`.

**Cost.** `submit --id` asks the pool once more if it does not see the folder. While the folder is gone, removing `model.init_std` from the file goes unnoticed, since the folder could have had that value.
