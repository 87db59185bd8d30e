# N827: an index that was written late replaced another pool's, with its kept steps

**How it showed.** An independent tester of the fixes let two pools with one archive finish the same job. One server was stopped for 15 s just before it wrote its index. The other pool, which kept more steps, archived and deleted the job meanwhile.
The late index overwrote that pool's, and the kept steps were gone.

**Cause.** An index was written without a condition, some time after the others had been judged. The notices of [N822](n822-two-pools-remove-each-others-files.md) covered only removals.

**Fix.** The first index of a step is written on the condition that there is none, and the archive is judged again if there is. A folder offers no condition for overwriting, so a writer also posts a notice of its index before it judges.
Before `archive` or `delete` is confirmed, the server waits for the notices of indices that would overwrite or hide its own. It archives the job again unless the newest index then gives all that its own gave.

**Test.** `an_index_that_is_written_late_does_not_take_the_kept_steps_of_a_job_that_another_pool_has_deleted`, for a first index and for one that overwrites.

**Cost.** Each update writes and removes one more small file, and judges the archive once more. If a server dies while it writes an index, another pool's `archive` or `delete` of that job can wait ten minutes.
Earlier versions post no notices. A server that stops for over ten minutes just before it overwrites an index, or writes a later step's, still did so, until [N941](n940-n941-an-archive-writer-that-stops-for-long.md).
