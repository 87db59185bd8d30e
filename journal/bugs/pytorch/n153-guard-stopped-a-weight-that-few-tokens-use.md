# N153: the guard stopped a model whose weight only some tokens use

**How it showed.** A model ran an adapter only if a chunk had certain tokens, and logged `current_step()`. It was refused with "adapter.weight has a gradient in step 1 and none in step 1".
With rarer gaps the job would have failed at any later step.

**Cause.** The guard for Y10 took any missing gradient for a schedule's doing, if the model asks for the step at all.

**Fix.** The worker then runs the same tokens with the same seed as in step 1, with experts that answer zeros. Only if that gives the weight a gradient, and the same pass in the present step gives none, does the job fail.

**Since then.** That guard is gone. A job now [skips a weight without a gradient](n155-what-the-trial-does-not-reach.md), so `attention_dropped_on_some_steps` matches plain PyTorch.

**Test.** `adapter_for_some_tokens_beside_a_schedule` in `python/tests/test_research_schedules.py`. `attention_dropped_on_some_steps` there is still stopped.

**Cost.** One or two more passes through the dense layers, for each token chunk that leaves out a weight in a model that calls `current_step`.
