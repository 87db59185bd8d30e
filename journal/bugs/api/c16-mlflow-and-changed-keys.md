# C16: the MLflow tracker could never be started again once a key such as `hosts` had changed

**How it showed.** After a job was resumed on more hosts, the tracker ended with "Changing param values is not allowed".

**Cause.** It logged the whole job file as parameters at every start.

**Fix.** It logs only the parameters that the run lacks. A key whose value has changed gets the tag `trimtab.now.KEY`.

**Test.** `test_mlflow_goes_on_after_the_job_was_submitted_again_with_another_priority`.

**Cost.** None.
