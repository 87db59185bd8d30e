# N1251: an export can take its stop tokens from the cached manifest of an earlier data set

**How it showed.** An independent tester prepared conversations on S3 with `70367e43`, and again under a new prefix, as [N1233](../data/n1233-blocks-that-open-the-next-turn.md) advises.
A job on the new data was exported with a copy of a cache that had seen only the earlier data. The export stopped at the end-of-text token alone, as those of `70367e43` do. Its weights are not affected.

**Cause.** Since [N1234](../upgrades/n1234-two-digests-of-one-data-set.md), both data sets have one digest, and `Job::open_data` takes the cached manifest by digest without asking S3.
Opening either address from S3 replaces that manifest. The server that took the submission is therefore right until its machine opens the earlier data set, and one that leads later may not be.

**Fix.** Binding writes the stop tokens into the job as `data.stop_tokens`, outside its fingerprint, and a fork inherits them. An export takes them from there, so its
`config.json` also has them once the data is gone. A job that was saved without the key still asks its data set. The key cannot return to the digest without N1234,
and asking S3 first would still be wrong while S3 is down.

**Test.** `test_an_export_has_its_stop_tokens_although_an_earlier_data_set_is_cached` in `python/tests/test_s3_prepare.py`.
