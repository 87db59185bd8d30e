# N989: a view of a weight within a NumPy array or a `functools.partial` is not found

**How it showed.** An independent tester attacked the fix of [N977](bug-n977-a-view-of-a-weight.md). Their models were refused only narrowly, and with a false cause, so a similar one may be admitted and read the weight's first values.

**Cause.** The trial looks for tensors among attributes, buffers, global variables and the containers in those, and not within other objects.

**What was tried.** No fix has been tried yet.

**Test.** `test_a_view_of_a_weight_within_a_numpy_array_is_refused` in `python/tests/test_sound_models.py` is expected to fail.
