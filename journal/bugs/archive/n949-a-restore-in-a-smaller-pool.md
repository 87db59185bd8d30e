# N949: a job could not be restored in a pool with fewer hosts than its copies

**How it showed.** Two independent testers found it. `restore` answered 503 until the client gave up. A mere restore in a larger pool also raised `save.copies` in the archive, so that a job was out of reach of its own pool of one host.

**Cause.** A restore only ever raised `save.copies`, and the index took the raised value.

**Fix.** A restored job has no more copies than the pool has hosts that are not draining. Until it has saved a step of its own, its index keeps the number that it has, as it keeps its paths. This caused [N1060](n1060-a-restore-in-a-pool-of-one-host.md) and [N1061](n1061-an-index-that-nothing-could-read.md).

**Test.** `a_job_is_restored_in_a_pool_with_fewer_hosts_than_it_had_copies`.

**Cost.** Such a job has fewer copies than its owner had asked for, until it is submitted again.
