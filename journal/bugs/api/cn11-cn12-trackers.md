# CN11, CN12. A tracker stopped at lost records, and a renamed job was a second run in TensorBoard

**Found by** an independent tester of connectors, a model.

**How it showed.** W&B and MLflow got no step after a gap in a job's records (CN11). After a job was renamed, `tensorboard` wrote all its steps again into another folder (CN12).

**Cause.** Only `tensorboard` could pass over a gap, and only before it began to follow. A run's folder was found by the job's name.

**Fix.** The feed that both use passes over gaps, with a warning. A run's folder has the job's id in a file, by which it is found again.

**Test.** `an_event_file_keeps_the_steps_whose_records_are_lost_and_goes_on_after_them` and `a_renamed_job_stays_one_run_in_tensorboard_and_its_restored_copy_is_another`.

**Cost.** A folder that an earlier release wrote is known by its id only once it has been written to again.

**On the way.** Matching the end of the folder's name would have mixed the job `my-copy` with its restored copy `copy`.
