# OR20. One host of two shows no running job if the server died with the other (open)

**Found by** an independent tester of orders, a model.

**How it showed.** The job's status gave 503 for the 40 s that were watched.

**Cause.** A new leader wants a running job witnessed again, which needs both hosts.

**Fix.** None is safe. A commit cannot reach both disks at the same instant, so at some moment A has step n and B has only n - 1.
A's disk is then the same as if both had n and a client had seen it, so A alone may show nothing earlier. B's disk is the same as if n had never been saved, so with a store that has gone back B alone can show nothing later.
If either may answer alone, A and then B take a shown step away. A rule that lets only one chosen host answer would be safe, but helps in half of the cases, and was not built.
The leader that wrote the commit knows whether both had it, and goes on answering.

**Test.** `one_host_of_two_shows_a_running_job_though_the_server_died_with_the_other`, which is expected to fail.

**Cost.** None.
