# E7: a prune on S3 that was stopped for a day could take a file that a pool had archived again

**How it showed.** The manual stated it as a caveat, and a review of the project's records, by a model, listed it.

**Cause.** Another prune cleared the stopped one's copy after a day. Its deletion was then sent with nothing to put back.

**Fix.** An empty `.pending` object beside the copy keeps other prunes from clearing it. [The decision](../../decisions/archive/append-only-archive.md) says why neither a clock nor a conditional delete will do.

**Test.** `a_prune_that_is_stopped_for_weeks_before_a_deletion_takes_no_file_that_is_needed_again`. It replaces `a_prune_that_was_stopped_for_a_day_after_its_copy_leaves_the_file_in_place`, which tested the look at the clock.

**Cost.** Two small requests for each file. A prune that is killed can leave one file for good, which `later_prunes_remove_all_that_a_killed_one_has_left` shows as an expected failure.
