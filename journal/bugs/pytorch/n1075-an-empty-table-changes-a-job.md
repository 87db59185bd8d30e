# N1075: submitting a job again with an added empty table changed its arguments

**How it showed.** An independent tester ran the unchanged script of a job that `b61307b` had begun, with `{}` among its `model.args`. The job went on with other arguments, and ended with another digest.
`b61307b` has this through a job file. The fix of N965 had opened it to the Python package, which used to drop such a table.

**Cause.** The fingerprint has no key for an empty table, so the pool took the new file for the same job, and stored it.

**Fix.** A job that has a record can be submitted again only with the same `model.args`. The package then submits them as the earlier version did.

**Test.** The case `empty_table` in `python/tests/test_lost_own_models.py` now also compares the job's model before and after.

**Cost.** None.

A job that has lost its record was never at risk. The trial's description of the checkpoint has the arguments as they are, and counts in the fingerprint. Only a job with a record is given its earlier description.
The same test now compares the model after such a loss too.
