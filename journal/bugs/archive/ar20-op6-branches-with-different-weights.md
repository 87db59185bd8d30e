# AR20, OP6: a restore chose silently between branches with different weights

**How it showed.** A review of the causes of other bugs, by a model, suspected it. One of two pools that go on from one step has a faulty host.

**Cause.** Both branches have one lineage, and a restore gave the later step. A prune also took a branch for continued if the same pool had restored an earlier step, or if its index named no pool. The property test found that it did so too if a pool had restored equal weights from another branch. An independent tester of the operator's tools, a model, lost history in that way with three pools.

**Fix.** A restore compares the digests of other branches with its own records, and asks for `--index` if they differ. Each restore begins another branch. A branch's last index goes only if another's records have its hash chain. We first kept every such index, and three tests showed that a job which had moved was then never freed.

**Test.** `only_the_user_chooses_between_branches_with_different_weights` and `a_prune_takes_nothing_that_a_restore_gave`.

**Cost.** A restore or a prune of a job with several branches reads its history once more.
