# N102: a job with older arithmetic had no status for good once the store was lost

**How it showed.** On real processes. A pool of `4fcd48e` was killed while a job was saving a step, its store was emptied, and the present version was started. With every host present,
the job answered 503 and asked for hosts to be brought back. A fork or an export needs that status.

**Cause.** A step that the next one's files prove was adopted only if it could be loaded for training, and that check also refuses other arithmetic.

**Fix.** Adoption asks only that every chunk can be read. The job then stalls at that step, and its reason advises a fork, as it does when the store is intact.

**Test.** `a_step_with_older_arithmetic_outlives_the_store`, which failed without the fix.

**Cost.** None.
