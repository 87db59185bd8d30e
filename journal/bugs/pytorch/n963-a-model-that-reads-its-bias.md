# N963: a model that logged its routers' bias got zeros

**How it showed.** An independent tester logged the size of `selection_bias`, and of GLM's `e_score_correction_bias`. Every record had 0, while the saved bias was 0.17. Gates that added the bias were refused with a false cause.

**Cause.** The hosts add the bias, and correct it between the rounds of a step, so the model's own tensor is zero. The trial compared no metrics under a bias.

**Fix.** If the job moves the bias or begins with one, the trial runs the first and its last step with the same choices, with and without a bias. A metric that differs is refused by name, and the message points to the record's `bias_e4`.
Any other difference from plain PyTorch is tried in the same way before another cause is named.

**Tests.** `test_a_model_that_reads_its_steered_bias_is_refused` and the two after it, in `python/tests/test_what_a_job_gives.py`.

**Cost.** The trial has up to six more short passes. A job that was admitted earlier goes on with its zeros, and can be submitted again only under its id ([N985](../upgrades/n985-a-job-of-b61307be-is-submitted-again.md)). A metric that only other steps report is not seen.
