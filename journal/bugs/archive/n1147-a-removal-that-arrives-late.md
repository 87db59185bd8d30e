# N1147: a removal from S3 that arrived after its retry took another pool's kept step

**How it showed.** An independent tester had a gateway answer one removal with 504 while that was still on its way. The S3 client's second attempt succeeded.
Another pool then archived the same file as part of a kept step, and deleted its job. The first attempt arrived, and the step was gone.

**Cause.** The writer took down its [notice of removals](n940-n941-an-archive-writer-that-stops-for-long.md) although the outcome of an attempt was unknown, so the other pool kept no spare. The client hides its retries.

**Fix.** On S3 such a removal is first sent by a client that does not retry. If that fails, the notice stays for good with that path alone, and with a last line which says that nobody need wait for it.
Whoever archives that file later keeps a spare, as after a writer that was stopped.

**Test.** `test_a_removal_that_arrives_after_its_second_attempt_takes_no_kept_step_of_another_pool`.

**Cost.** An update in which S3 fails a removal leaves one small file in the job's `removals`, which every later update reads. Earlier versions wait up to ten minutes for such a notice, if it names a file that they need.
If it names an index, archiving that very step again is refused until the notice is removed by hand, and the error says so.
