# N1126: `to_wandb` logged into whatever run the process had open

**How it showed.** An independent tester followed two jobs in threads, and one job in a script with a run of its own. The steps went to the other run, which was then finished.

**Cause.** `wandb.init` hands back the process's active run unless it is told otherwise.

**Fix.** `to_wandb` passes `reinit="create_new"`.

**Test.** `test_wandb_leaves_a_run_that_the_process_has_open_alone` in `python/tests/test_tracking.py`.

**Cost.** It needs wandb 0.19.10 or later, and the job's run is no longer `wandb.run`.
