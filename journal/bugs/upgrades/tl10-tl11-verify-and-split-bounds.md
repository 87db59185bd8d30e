# TL10, TL11. `verify` called a sound step of `1e2aad9c` wrong

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** The step had UP8, and either its replica groups differed in size, or only hosts of the earlier release could recompute it.

**Cause.** `verify` guessed only two patterns of split bounds, each for all microbatches. It also took a guess that no host could try for one that had failed.

**Fix.** It searches the splits by step, layer and microbatch, by bisection. A search that cannot be finished gives `not_recomputed`, with the digest that differed.

**Test.** Those in `crates/coordinator/src/api/split_bounds.rs`, and `test_steps_whose_bounds_were_split_are_verified_though_new_jobs_get_other_bits`.

**Cost.** If a step differs and its bounds matter, it may be computed 256 more times. No step says which release computed it, so a wrong step of a new, deep model with such bounds may end as `not_recomputed`.

**Not done.** Within a layer it tries only the first or the last so many microbatches. Two bounds of one layer could have gained their bits in a way that none of those gives.
