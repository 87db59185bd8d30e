# N154: a loss that is divided by its batch's targets was trained with each chunk's

**How it showed.** `loss()` multiplied by `targets.numel() / (targets != -100).sum()`. That is 1 without masks, so the trial passed. On chat data each token chunk had its own factor, and the job ended as done.

**Cause.** The trial masked no target.

**Fix.** The trial masks most of one sequence, and looks whether another's loss changes. If so, the job fails by name at the first pass that has a masked target. On other data it trains as before.

**Test.** `test_a_loss_that_is_divided_by_its_batchs_targets_fails_the_job_on_chat_data` in `python/tests/test_own_models_at_length.py`.

**Cost.** Two more short passes in the trial of a model with a `loss()`.

**Check.** Its test fails with the fix switched off.
