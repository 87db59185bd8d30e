# N240: a list that passes append to failed the job when it passed 1,024 items

**How it showed.** A model kept a log in a global list. The job failed in the step in which that grew beyond 1,024 items, with "LOG[0] changes in step 6".

**Cause.** The guard looks at the items of a small container, and only at the length of a large one. So the items seemed to vanish, and after that the length changed in every pass.

**Fix.** Of a large list or dictionary in a global variable or a closure, the guard looks at the first 1,024 items.

**Test.** `test_a_log_of_any_length_passes_the_guard` in `python/tests/test_own_models_at_length.py`.

**Cost.** Each pass marks 1,024 items of such a container twice, and a change of its length alone is no longer noticed.

**Attack.** A log in a closure's dictionary with a key for each step passed, and a growing set [did not](n384-n385-correct-models-that-were-stopped.md).
