# OP11. A dry run upgraded a stopped pool for good

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After `submit --dry-run --dir` on a stopped pool of `79db17ff`, that release refused the pool.

**Cause.** A client command starts a stopped pool for as long as it takes, and every start migrates the folder. `archive prune --dry-run --dir` did the same.

**Fix.** A dry run is refused a stopped pool of an earlier format, and is told how to upgrade it.

**Not chosen.** The tester proposed that only `cluster up` and `run` migrate. But scripts export from the folders of old runs, which would then fail. Servers and hosts cannot answer without writing.

**Test.** `a_dry_run_does_not_migrate_a_stopped_pool`.

**Cost.** Such a dry run now fails. Other commands that only read still upgrade a pool, which the changelog now says. A dry run still starts a stopped pool of today's format, with training off, and so writes its logs.
