# N80: `export` of a job whose weights are lost blames the connection

**How it showed.** The scenario `every_copy_of_a_job_is_lost` removed every copy of a job's shards. `status` said "data was lost", but `export` tried for a minute, and ended with "the pool gave no answer for 60 s". `4fcd48e` does the same.

**Cause.** The server answers 200 once it has read the manifest. A missing shard can then only break the stream, which the client takes for a lost connection.

**Test.** The case `N80` in `audit/known_issues/`.
