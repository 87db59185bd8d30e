# EX20. A folder with stacked experts was refused as incomplete

**Found by** an independent tester of other people's files, a model.

**How it showed.** A model saved with `save_original_format=False` was said to lack its first expert.

**Cause.** The built-in engine knew only the published names.

**Fix.** The published tensors are read as parts of the stacked ones, in all seven families.

**Test.** `test_a_folder_with_stacked_experts_is_the_same_model`.

**Cost.** None.
