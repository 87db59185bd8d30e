# N989: a view of a weight within a NumPy array or a `functools.partial` was not found

**How it showed.** An independent tester attacked the fix of [N977](n977-a-view-of-a-weight.md). Their models were refused only narrowly, and with a false cause, so a similar one may be admitted and read the weight's first values.

**Cause.** The trial looked for tensors among attributes, buffers, global variables and the containers in those, and not within other objects.

**Fix.** The trial no longer searches for views. It moves the untouched model's weights to other memory, as a job does, and changes the memory that they have left.
It refuses the job if that changes the loss, a metric or a gradient of the first step, the last or an evaluation. That also finds a view which an expert takes in its first call, and a write through one. An optimizer of the user's is tried in the same way.
A view that only some other step reads is found by the job itself. If the model asks for the step, and something else holds a weight's storage, each step repeats that test before it is saved.
With `init.path`, a view of a frozen weight or of a buffer was stale too. The job now [compares those with the loaded values](n986-a-cache-of-a-loaded-constant.md).

**Tests.** `test_a_view_of_a_weight_within_a_numpy_array_is_refused` and the one after it, in `python/tests/test_sound_models.py`.

**Cost.** Every trial has four more short passes, or six if the model asks for the step, and meanwhile a copy of the weights that it trains. A job with a schedule and such a view has two more short passes in each step.
A job that was admitted earlier goes on as it was. A view that only rare data reads is still not found, which is N241.
