# N1100: the trial refused four more kinds of sound model

**How it showed.** An independent tester attacked the fixes of [N983](bug-n983-random-buffers-in-the-parts-of-a-table.md) and [N984](bug-n984-frozen-statistics-and-memoised-schedules.md).
A model was refused if the parts that it built from a table held a random Python integer or a list of random tensors, or if its passes and its optimizer shared a schedule that was memoised as `{step, value}` or in a list.

**Cause.** The model that is built from the table as written got only those random tensors that are themselves attributes. A memoised value was recognised only if the update put it back after its key was removed from a dictionary.

**Fix.** If any tensor, array, number or string in the attributes differs, both models are built again, and every draw then begins with the same state of its generator. What no longer differs is random, and is shared.
A value that mixes a draw with the part's place therefore counts, which it did not for a tensor before.

A number that the passes have left counts as memoised if two things hold. An update in a new worker computes the same number and the same weights, whatever stale value it finds. And a pass leaves the number alone if it is changed.

**Tests.** `test_the_order_of_a_table_may_decide_which_part_gets_which_random_attribute` and the one after it, and the cases of schedules and statistics in `test_a_model_is_stopped_only_if_a_job_would_compute_otherwise`, all in `python/tests/test_sound_models.py`.

**Cost.** Such a trial builds the model twice more, in place of once, or takes five more updates and two passes for each chunk. Draws from a generator object of Python's or NumPy's that the model makes itself are not recognised, so such a table is still refused, with the advice to pass a list of pairs.
