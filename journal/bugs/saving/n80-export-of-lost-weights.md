# N80: an export of lost shards waited for a minute, and blamed the connection

**How it showed.** `status` said "data was lost", but `export` ended with "the pool gave no answer for 60 s: connection closed before message completed".

**Cause.** The server answered 200 once it had read the manifest. A missing shard could then only break the stream, which the client takes for a lost connection.

**Fix.** Before it answers, the server reads each chunk of which no host lists an intact copy, and refuses with that error (`SavedStep::check_readable`).

**Test.** `an_export_of_lost_shards_says_so`.

**Cost.** None for a sound job. A chunk whose only copies are known to be damaged is read twice.
