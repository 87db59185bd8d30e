# N730 and N731: TensorBoard repeated a job that was trained again, and a `Cluster` could be left running

**How they showed.** An independent tester removed a job's folder, ran it again and wrote its events to the same place. TensorBoard had every step twice (N730).
With warnings as errors, `with Cluster(...)` raised its warning and left four processes (N731).

**Cause.** The two jobs had the same name and id, and so two event files in one folder. The warning was raised in `__enter__` after the cluster had started, and Python then calls no `__exit__`.

**Fix.** If a job's folder holds another's events, the job gets a folder whose name ends in the time of its submission. `__enter__` stops the cluster before it passes the warning on.

**Tests.** `test_a_job_that_is_trained_again_is_a_run_of_its_own_in_tensorboard` in `python/tests/test_monitoring.py`, and `test_a_cluster_whose_warning_is_an_error_is_stopped` in `python/tests/test_tokenizer_folders.py`.

**Cost.** None. A folder that already has two event files keeps them; remove one.
