# C19: `run` could not resume while the S3 server was down, although the cache was full

**How it showed.** It exited with 2, the status for bad input, so a script did not try again. `fork` and `data verify` gave 2 for that outage too.

**The cause.** `run` and the pool's admission always asked the server for the manifest, and every failure to reach it counted as bad input.

**The fix.** If the server is down, a job that is resumed, submitted again or forked with the same `data.path` takes the cached manifest with its digest. The server is still asked first, so data that has changed is refused as before.
A refused connection, a timeout or a status of 500 and above is an outage: commands exit with 1, and the API answers 503.

**Tests.** `test_run_and_fork_go_on_from_the_cache_while_the_server_is_down`. Two older cases in `test_s3_data.py` demanded status 2 for a refused connection and for a silent server, against `docs/reference/commands.md`.
They now demand status 1, with the same messages.

**The cost.** Such a resume waits a few seconds for the server. A misspelt endpoint now exits with 1, since it looks like an outage.
