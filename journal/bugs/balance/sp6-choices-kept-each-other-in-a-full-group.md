# SP6. With groups of experts, assignments were dropped while many experts had room

**Found by** an independent tester of the step, a model.

**How it showed.** GLM with 64 experts in 16 groups dropped 136 assignments in 40 steps.

**Cause.** Rerouting kept a choice within the groups of the token's other choices, even if those were refused too.

**Fix.** With `balance.leaves_full_groups`, which new jobs get, only accepted choices bind a token. It prefers groups that have room for all its refused choices.

**Test.** `a_token_leaves_a_full_group_for_the_best_that_takes_all_its_choices`.

**Cost.** New jobs with such groups have other bits.

**Not done.** A choice that has found room still binds its token. To drop nothing then, rerouting would have to move an assignment that fits, or break the model's limit on groups, and both are promised too. That rest is a known issue.
