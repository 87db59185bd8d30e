# N812, N813: a job with its own model could not be submitted again

The author found both by reading. A restored job needs that to get another `data.path`, or to have its code vouched for, and any job needs it for another priority or size.

**How they showed.** The job file and code of a job of `4fcd48e` were refused under its id, which "belongs to another job" (N812). The `job_file` of any fork with its own model was refused for `model.digest` and `torch.probe`,
although the documents say to submit it (N813).

**Cause.** The client describes the model anew, and that probe counts in the fingerprint. This version's has a field that the earlier one lacked. A fork has no job file but the bound one.

**Fix.** A submission that differs from the job with its id in nothing but the probe keeps that job's probe. What the probe has filled in is taken out of a fork's job file before it is read.

**Test.** `test_a_job_with_an_earlier_versions_probe_and_its_fork_are_submitted_again` in `python/tests/test_own_models.py`.

**Cost.** If another PyTorch builds another model from the same code, the submission is no longer refused. The hosts still refuse to train it, since they compare the layout and the self-test.
