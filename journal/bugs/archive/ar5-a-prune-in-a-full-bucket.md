# AR5: a prune could not free a full bucket, and the next found nothing to prune

**How it showed.** An independent tester of the archive, a model, pruned a bucket at its quota. It freed 0.2%.

**Cause.** Every file was set aside before any was deleted, and the first copy that failed ended the prune. The indices had gone by then, so the files passed for those of a copy in progress.

**Fix.** The smallest files go first, and a failed copy is tried again once those set aside are deleted. A prune that fails lists the rest for the next one. A prune also reports the bytes that it spares.

**Test.** `test_a_prune_makes_room_for_the_copies_of_its_larger_files` and `test_a_prune_frees_what_an_earlier_one_had_no_room_to_delete`.

**Cost.** One listing for each failed copy. A bucket in which the smaller files do not make room for the next is still not freed, as `test_a_prune_frees_a_bucket_that_has_no_room_at_all` shows. The tester's case is of that kind, and still fails. Deleting without a copy was rejected, since a writer of `1e2aad9c` relies on that copy and could lose a step.

**A second attempt, undone.** In `bb2234eb` such a file got only an empty mark, a writer that needed it made the copy, and the prune put it back from memory otherwise. The tester's case held.
An independent reviewer, a model, then showed by reading that a prune which is killed, or cannot put the file back, loses a file that a pool has just confirmed. That holds for earlier releases, and for a pool that has lost its own copy. A refusal is the lesser fault.
