# SP6. With groups of experts, assignments were dropped while many experts had room

**Found by** an independent tester of the step, a model.

**How it showed.** GLM with 64 experts in 16 groups dropped 136 assignments in 40 steps.

**Cause.** Rerouting kept a choice within the groups of the token's other choices, even if those were refused too.

**Fix.** With `balance.leaves_full_groups`, which new jobs get, only accepted choices bind a token. It prefers groups that have room for all its refused choices.

**Test.** `a_token_leaves_a_full_group_for_the_best_that_takes_all_its_choices`.

**Cost.** New jobs with such groups have other bits.

**The rest.** A choice that had found room still bound its token. With `balance.moves_whole_tokens`, which new jobs get too, it moves if that lets the token keep all its choices.
It is a second key so that jobs with only the first keep their bits. The Python package's routers have both rules. An expert that has room can now lose an assignment, which is logged as rerouted.
The tests are `nothing_is_dropped_while_another_group_has_room` and `a_token_loses_a_choice_only_if_no_allowed_groups_have_room_for_all`. What is still dropped fits in no groups that the model allows.
