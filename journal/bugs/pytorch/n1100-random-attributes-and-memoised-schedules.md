# N1100: the trial refused four more kinds of sound model

**How it showed.** An independent tester attacked the fixes of [N983](n983-random-buffers-in-the-parts-of-a-table.md) and [N984](n984-frozen-statistics-and-memoised-schedules.md).
A model was refused if the parts that it built from a table held a random Python integer or a list of random tensors, or if its passes and its optimizer shared a schedule that was memoised as `{step, value}` or in a list.

**Cause.** The model that is built from the table as written got only those random tensors that are themselves attributes. A memoised value was recognised only if the update put it back after its key was removed from a dictionary.

**Fix, for schedules.** A number that the passes have left counts as memoised if two things hold. An update in a new worker computes the same number and the same weights, whatever stale value it finds. And a pass leaves the number alone if it is changed.

**What was tried for random attributes, which remain open.** Both models were built again with every draw beginning from one state, and what no longer differed was shared.
That admitted a wrong model and refused other sound ones ([N1210, N1211](n1210-n1211-draws-that-were-made-alike.md)), so it was undone. Such a table is refused, with the advice to pass a list of pairs.

**Tests.** The cases of schedules and statistics in `test_a_model_is_stopped_only_if_a_job_would_compute_otherwise`, in `python/tests/test_sound_models.py`.
`test_the_order_of_a_table_may_decide_which_part_gets_which_random_attribute` there is expected to fail.

**Cost.** The trial of a model with such a schedule takes five more updates and two passes for each chunk.

**Closed.** A job now [keeps the order of its tables](../../decisions/pytorch/order-of-tables.md), and that test has become an ordinary one.
