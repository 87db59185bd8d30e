# CN7, TB5. A sweep lost the values of `epochs` and of zero steps, and mixed rules

**Found by** independent testers of the clients and of the operator's tools, which were models.

**How it showed.** A new sweep queued one job, and said that the job file had changed. Its table had no `epochs`, and showed 1 for 0 steps. A sweep that was extended after an upgrade compared jobs with different rules.

**Cause.** Members were told apart by their bound keys, and else by names that are cut at 64 bytes. Binding replaces `epochs`, and zero steps rewrite three keys.

**Fix.** A value that the job would lose is noted in `sweep.keys`, as in `epochs=0.01`. A key of its own was rejected, since hosts of earlier releases could then not read such jobs. Earlier members are still found by their names.
If a member lacks a rule that matters to it, and has none as new, later members get no rule of that release or a later one, unless their file names `rules`.

**Test.** `a_sweep_tells_zero_steps_from_one`, `a_sweep_tells_epochs_apart_although_its_jobs_have_one_name` and `a_later_job_of_a_sweep_gets_no_rule_that_the_others_were_admitted_without`.

**Cost.** New members of an earlier sweep go without later fixes of the arithmetic, and are admitted twice. Defaults that are keys, such as those of `[numerics]`, are not aligned.
