# N598: a damaged shard of a step that was never committed left a job without a status

**How it showed.** An independent tester lost the store and one disk, and flipped a bit in the other copy of one shard of an uncommitted step. The step before was whole, but every request for the job got 503 for good.

**Cause.** Adoption took a file with only damaged copies for present, and waited until it could be copied.

**Fix.** Once every host has answered, such a file counts as missing, so the step is passed over and computed again. A step that was shown is not affected, since its witnesses name it.

**Test.** `an_unproved_step_with_a_shard_of_which_every_copy_is_damaged_is_not_waited_for`.

**Cost.** None.
