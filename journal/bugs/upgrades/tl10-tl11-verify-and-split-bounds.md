# TL10, TL11. `verify` called a sound step of `1e2aad9c` wrong

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The step had UP8, and either its replica groups differed in size, or only hosts of the earlier release could recompute it.

**Cause.** `verify` guessed only two patterns of split bounds, each for all microbatches. It also took a guess that no host could try for one that had failed.

**Fix.** It searches the splits by step, layer and microbatch, by bisection. A search that cannot be finished gives `not_recomputed`, with the digest that differed.

**Test.** Those in `crates/coordinator/src/api/split_bounds.rs`, and `test_steps_whose_bounds_were_split_are_verified_though_new_jobs_get_other_bits`.

**Cost.** If a step differs and its bounds matter, it may be computed 256 more times. No step says which release computed it, so a wrong step of a new, deep model with such bounds may end as `not_recomputed`.

**Not done.** Within a layer it tries only the first or the last so many microbatches. Two bounds of one layer could have gained their bits in a way that none of those gives.

**The search was removed in 0.2.0.** It kept a fixed bug alive in the training step, and took 256 more computations to give no verdict on some wrong steps of new jobs.
Records now always have `inherited_load`, so a step of 0.2.0 is known as such, and a digest that differs is a problem after one computation. For an earlier step with a shared
expert on several hosts, `verify` reports the other digest as `not_recomputed`. That includes a wrong step of `79db17ff`, whose records look like those of `1e2aad9c`.
Calling all such steps in doubt, whatever their release, would have been shorter, but `verify` could then never fail a model with a shared expert.
The request keeps its field `split_layers` for as long as protocol 15 is spoken. The test is now `test_steps_whose_bounds_were_split_are_not_called_wrong_though_new_jobs_get_other_bits`.

**A later attempt (G24).** We compared all that the two releases store. Records and manifests are alike, and a submission names only its server, whose hosts may have been older. But a job that follows a rule of protocol 15 or later in its result never ran on `1e2aad9c`, so its steps now get a verdict.
The test is `only_a_rule_that_changes_the_result_shows_which_release_has_computed_it`. Most jobs have no such rule, and `a_step_of_79db17ff_is_in_no_doubt` is expected to fail.
