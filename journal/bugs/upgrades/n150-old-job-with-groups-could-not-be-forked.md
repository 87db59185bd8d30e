# N150: a job with DeepSeek-V2's routing that `4fcd48e` saved could not be forked

**How it showed.** After the fix of Y1, a worker refused such a fork, even if the job neither steered nor rerouted. Its export was loaded with a group limit that the job never had.

**Cause.** The job's probe has no groups, and a worker now finds some.

**Fix.** Such a job keeps its routing: the bias is added to the scores that the router has masked. Its forks take the gates from the unmasked scores, so no assignment has a gate of zero.
`from_pretrained` routes as the exported step did. The export of a step that a fork has computed has `unmasks_gates` in its `config.json`.

**Tests.** `test_a_fork_of_a_job_whose_groups_4fcd48e_missed_keeps_its_layout_and_has_no_gate_of_zero` and `test_the_export_of_such_a_job_routes_as_its_step_did` in
`python/tests/test_old_own_models.py`. A job of `4fcd48e` with 60% of its gates at zero was also forked for five steps, which had none. The parent's export gave a held-out loss of 3.254 before the fix, and now gives the job's
3.156. The fork's export has the fork's.

**Cost.** One more key in such exports. In such a fork the bias may still send a token outside its best groups, as it did in the parent. A new job from the export, with `init.path`, has the true limit.

**Check.** With the fix switched off, the fork's test and that of the parent's export fail. That of the fork's export passes.
