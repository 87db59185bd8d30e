# KN9. `Router` accepted `leaves_full_groups` and ignored it

**Found by** an independent tester of the connectors, a model.

**How it showed.** With the key set to false, 304 of 512 assignments still left their group, so earlier runs could not be repeated.

**Cause.** The Python controller had a constant in the key's place.

**Fix.** It reads this key and `moves_whole_tokens`. Both are on unless they are set to false.

**Test.** `test_each_later_rule_for_groups_can_be_turned_off`.

**Cost.** None.

The Triton kernels [got both rules later](kn9-kernels-rerouted-otherwise.md).
