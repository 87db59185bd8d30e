# N842: a server that restarted after the pool had grown expected too few hosts

**How it showed.** An independent tester of the operator's tools grew a pool from one host to five with `cluster up`. The store and the first host were then lost while the others were paused. A confirmed job got 404, and another was confirmed under its id.
With restored copies in place of empty folders, a cancelled job was shown as paused.

**Cause.** The supervisor made command lines only for new processes, so the servers kept the `--expect-hosts` of its first start, also in `cluster.json`.

**Fix.** Each change of the layout renews the servers' command lines. A server that runs on needs no restart, since it remembers the newest revision's hosts.

**Test.** `a_server_that_loses_its_store_after_the_pool_has_grown_denies_no_job`.

**Cost.** None.
