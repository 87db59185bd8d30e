# E12. An update or a choice of experts that was always wrong passed every check

**Found by** a reader of the project's records, a model.

**How it showed.** In a test, one host of three decayed its weights too much, and the step was saved although every unit was checked.

**Cause.** Both were computed twice, but with the same instructions on the same host.

**Fix.** No bit of any job changes.

- Before an update, the next rank computes it too, from the chunk's state and gradient (`state/repeated.rs`). If they differ, the rank after that decides, by the rule for units.
  That covers the mean gradient, the optimizer and the working copy, for both engines. It is done with a `checks.one_in` below 32, on probation, and in a step that confirms a divergence or a dispute.
- For one run of tokens in `checks.one_in`, the second choice of experts uses the portable instructions. That needs no second host.

**Tests.** `checking_every_unit_finds_an_update_that_is_always_wrong` was an expected failure. `a_host_whose_updates_are_always_wrong_is_named_if_there_is_a_third` and
`choices_of_experts_that_are_always_wrong_are_found_even_on_one_host` are new. The last spoils the fast instructions' results through a hook, so it does not show that a real fault would spare the portable ones.

**Cost.** An update that is checked is computed four times in place of two, and about 14 bytes travel for each of its weights. Other jobs send nothing more. The time was not measured.

**What remains.** At the default share no update travels. One chunk can have gigabytes, so a sample would stall a step on a narrow link. The sample of units finds a processor that also errs there.
The ranking of groups, rerouting, the leader's corrections of the bias, the adding of rows, the norm and evaluations have no second route. `checking_every_unit_finds_a_bias_that_is_always_wrong` is the expected failure for those.
