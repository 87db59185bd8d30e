# N1251: an export can take its stop tokens from the cached manifest of an earlier data set

**How it showed.** An independent tester prepared conversations on S3 with `70367e43`, and again under a new prefix, as [N1233](bug-n1233-blocks-that-open-the-next-turn.md) advises.
A job on the new data was exported with a copy of a cache that had seen only the earlier data. The export stopped at the end-of-text token alone, as those of `70367e43` do. Its weights are not affected.

**Cause.** Since [N1234](bug-n1234-two-digests-of-one-data-set.md), both data sets have one digest, and `Job::open_data` takes the cached manifest by digest without asking S3.
Opening either address from S3 replaces that manifest. The server that took the submission is therefore right until its machine opens the earlier data set, and one that leads later may not be.

**What was tried.** No fix was tried, and the bug is open. The key cannot return to the digest without N1234, and a job with a full cache must go on while S3 is down.
An export could ask S3 first, as `Dataset::open_again` does.

**Test.** `test_an_export_has_its_stop_tokens_although_an_earlier_data_set_is_cached` in `python/tests/test_s3_prepare.py` is expected to fail.
