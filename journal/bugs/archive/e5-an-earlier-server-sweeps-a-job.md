# E5: a server of `14289529` deleted a job that a later pool had archived

**How it showed.** An independent tester of suspected bugs, a model, ran a job under one id in a pool of each release. The old pool removed 18 of the 22 files of the other, which had been deleted by then.

**Cause.** Both write to `JOB/files`, and the old server removes what none of its own indices leads to.

**Fix.** A writer first gives the folder a claim that matches no job, for which the old server refuses the id. That server reads no claim where it has an index, so there the writer also adds spares, which it never removes. `archive init` claims the jobs of `1e2aad9c`. A new folder for all files was rejected, since `1e2aad9c` could not read it and every job would be copied again.

**Test.** `a_job_outlasts_the_sweep_of_a_server_of_14289529`, which plays the old server by hand. The tester's case runs the real one.

**Cost.** One read in each update. A job with an index of `14289529` takes twice the space from its next step until prunes have removed that index. Steps that `1e2aad9c` added to such a job have no spares until it is archived again, and releases before `14289529` read no claim.

**We removed claims and spares for a while.** They served only a server that was three releases old and still running, which the changelog had always ruled out. Such a server could
again remove the files of a job with the same id, and an independent tester's run of the case lost them once more.
They are back. We had taken them for code that only keeps an old program running, but what they protect is this release's own data, and a line in the changelog is no fix for lost data. They take 36 lines.

## Prunes of earlier releases (G6)

A prune of `1e2aad9c` has [a fault](ar3-ar17-a-prune-takes-one-run-for-another.md) that removes what a restore needs, and only the changelog kept it from a shared archive. The archive now has format 2, with the same contents.
A server raises the marker before it copies a job, and so does `archive init`. Every release that can prune reads the marker, and refuses. Reading and pruning leave it alone.

**Test.** `a_server_raises_the_format_before_it_writes_and_a_reader_does_not`. The refusal is the one of `an_archive_of_a_later_format_and_a_wrong_place_are_refused`, whose code is the same in `1e2aad9c`.

**Cost.** Pools of earlier releases can neither write to nor restore from a shared archive until they are upgraded. A server that may not write into the marker's folder warns, and archives all the same.
