# N1075: submitting a job again with an added empty table changed its arguments

**How it showed.** An independent tester ran the unchanged script of a job that `b61307b` had begun, with `{}` among its `model.args`. The job went on with other arguments, and ended with another digest.
`b61307b` has this through a job file. The fix of N965 had opened it to the Python package, which used to drop such a table.

**Cause.** The fingerprint has no key for an empty table, so the pool took the new file for the same job, and stored it.

**Fix.** A job that has a record can be submitted again only with the same `model.args`. The package then submits them as the earlier version did.

**Test.** The case `empty_table` in `python/tests/test_lost_own_models.py` now also compares the job's model before and after.

**Cost.** None.

**What is left.** By reading, a job that has lost its record has nothing to compare with, and can still be submitted again with such a table added. That has not been shown on a real pool, and no fix has been tried.
