# OP12, G15. An export looked for its base in the old place

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A job was submitted again with its base's new path. Its export still lacked `tokenizer.model`, and would have lacked a vision tower.

**Cause.** The stored settings of the base had their own copy of the path.

**Fix.** That follows `init.path` at each submission, and a restore moves it under the new pool's root as it does the other paths. Forks inherit it. The hashes still decide whether a file is the same.

**Test.** `test_exports_follow_a_base_that_has_moved`.

**Still open (G15).** If no copy of the folder is left, the export lacks its untrained tensors, and warns. Only [storing them](../../decisions/models/published-folders.md#tensors-that-do-not-train) would mend that, and it was not built.
Failing the export was rejected, since the manual lets users remove the folder. A fork that was made before the move has no `init.path` to change. `test_an_export_has_the_vision_tower_of_a_base_that_is_gone` is expected to fail.

A prediction layer keeps its own old copies of the embedding and the head. They are what its untrained weights belong to, and it only proposes tokens, so this was left.
