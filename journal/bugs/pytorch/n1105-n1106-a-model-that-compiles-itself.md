# N1105 and N1106: a model's own calls of `torch.compile` were not what the trial had checked

**How it showed.** An independent tester returned `torch.compile(net)` from `model()`, with a schedule `SCALE.get(current_step(), 1.0)`. The schedule never applied, and wrong steps were saved (N1105).
A job whose experts called a compiled function failed in its first step with an error of PyTorch's (N1106).

**Cause.** The trial ran those parts uncompiled, with the step as a number. The hosts compiled them, so they got a tensor. An expert was also compiled before the workers were forked, which PyTorch does not allow.

**Fix.** Workers run all code uncompiled, except the training passes of a job with `torch.compile = true`, for which the trial gives the step as a tensor.

**Tests.** `test_a_model_that_compiles_itself_gets_the_step_as_the_trial_gave_it` and the one after it, in `python/tests/test_sound_models.py`.

**Cost.** Such a model is slower unless the job sets that key, a compiled optimizer is always slower, and the last bits differ from those of the same job file under `70367e43`.
A job that was admitted earlier runs as it did, unless it is lost and submitted again ([N1200 and N1202](../upgrades/n1200-n1202-a-job-that-goes-on-got-a-new-probe.md)). Outside a job, an export's compiled parts still get the step as a tensor.
