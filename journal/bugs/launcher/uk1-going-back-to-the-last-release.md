# UK1. The last release opened a newer pool, and called its jobs lost

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** `1e2aad9c` started on a pool with a job that has one of the new keys, and said `data was lost` of it.

**Cause.** Jobs had gained keys, and the pool's format had not been raised.

**Fix.** The format is 2. Its migration changes only the number.

**Test.** `no_part_of_a_pool_with_a_later_format_is_used`, and the tests of stored pools. The tester's case needs the earlier program.

**Cost.** No pool can go back, even if it has no such job. A standby of the last release ends when an upgraded server leads, so the pool has none until that is restarted.
