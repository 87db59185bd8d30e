# E5: a server of `14289529` deleted a job that a later pool had archived

**How it showed.** An independent tester of suspected bugs, a model, ran a job under one id in a pool of each release. The old pool removed 18 of the 22 files of the other, which had been deleted by then.

**Cause.** Both write to `JOB/files`, and the old server removes what none of its own indices leads to.

**Fix.** A writer first gives the folder a claim that matches no job, for which the old server refuses the id. That server reads no claim where it has an index, so there the writer also adds spares, which it never removes. `archive init` claims the jobs of `1e2aad9c`. A new folder for all files was rejected, since `1e2aad9c` could not read it and every job would be copied again.

**Test.** `a_job_outlasts_the_sweep_of_a_server_of_14289529`, which plays the old server by hand. The tester's case runs the real one.

**Cost.** One read in each update. A job with an index of `14289529` takes twice the space from its next step until prunes have removed that index. Steps that `1e2aad9c` added to such a job have no spares until it is archived again, and releases before `14289529` read no claim.

**Claims and spares are no longer written since 0.2.0.** They served only a server that was three releases old and still running, which the changelog had always ruled out. Such a server can
again remove the files of a job with the same id, and the changelog says to stop it first. Stored spares are still read, since one may be a file's only copy, and a prune removes those whose
files are in place. The test is now `the_spares_of_earlier_releases_are_read_and_pruned_once_their_files_are_back`.
