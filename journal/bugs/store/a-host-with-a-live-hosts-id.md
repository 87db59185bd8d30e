# A host that started with a live host's id took its place

**Found by** a developer, a model, from a tester's lead.

**How it showed.** Two hosts with empty folders were started with the ids of a pool's two hosts. They stayed in the pool, the real hosts were refused, and `export` found no copy of a finished job.

**Cause.** A connection from another address was taken for a restart. When the first process called again, it was the one that was refused.

**Fix.** The leader lets the newcomer wait until the present session has ended, or has been heard again. In the second case the newcomer is refused, and tries again every five seconds.

**Test.** `a_host_with_the_id_of_a_live_one_is_refused_until_that_has_gone`. It replaces a test that demanded the refusal of the first host.

**Cost.** A host that comes back at another address after its machine went dark joins only once its old session has timed out. If both processes call a new leader, the first to arrive is kept.
