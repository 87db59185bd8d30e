# N965: `model()` got other tables than the user gave

**How it showed.** An independent tester gave `stages = {mamba = 3, attention = 2}`, and attention was built first. From Python, a number as a key became a string, a key with a dot became two tables, and an empty dictionary was left out.

**Cause.** A job keeps its tables sorted, with strings as keys. The Python package wrote each leaf as a dotted override. Both copies in the trial got the changed arguments.

**Fix.** The package writes a table whole if an override could not name its keys. If a table was written in another order or with other keys, the trial builds a third model from it as written, and gives that the same weights by name.
The job is refused only if its tensors or its loss differ. To keep the order instead would have changed the result of job files that work.

**Tests.** `test_a_table_that_would_arrive_otherwise_is_refused_if_that_matters` and the two after it, in `python/tests/test_what_a_job_gives.py`.

**Cost.** Such a trial builds the model once more. A table that is written whole replaces the job file's, and is not merged with it. The order of the keyword arguments themselves is still not kept, and is not tried.
