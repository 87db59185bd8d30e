# N1212: the trial misses a random buffer that also depends on its part's place in a table

**How it showed.** A developer found it by reading, while undoing a fix of [N1100](n1100-random-attributes-and-memoised-schedules.md). Each part of a table in `model.args` holds a tensor such as
`torch.randint(1, 10, ()) + 10 * place`, or one that it draws after `torch.manual_seed(1000 + place)`. The job is admitted and builds its parts in the sorted order, so they get other values than in plain PyTorch. `70367e43` does the same.

**Cause.** When the trial compares the model with the one built from the table as written, it disregards every tensor that changes with the draws ([N983](n983-random-buffers-in-the-parts-of-a-table.md)).

**What was tried.** Building both models with every draw beginning from one state showed a place that is added to a draw. It erased a seed that follows from the place, and refused sound models
([N1210, N1211](n1210-n1211-draws-that-were-made-alike.md)), so it was undone.

**Test.** `test_a_random_buffer_that_also_follows_from_the_order_of_a_table_is_refused` in `python/tests/test_sound_models.py` is expected to fail.

**Closed.** A job now [keeps the order of its tables](../../decisions/pytorch/order-of-tables.md), and that test has become an ordinary one.
