# N1240: a job that a new client gave to an old pool stalled after the upgrade

**How it showed.** An independent tester submitted a model with `@torch.jit.script` or `@torch.compile` from a new client to a pool of `70367e43`, and then upgraded the pool.
The job stalled for good, since every host's self-test gave other bits than the job's reference. No release had this.

**Cause.** Since the fix of [N1105](../pytorch/n1105-n1106-a-model-that-compiles-itself.md), the client's trial wrote `runs_as_written` into the probe. The old workers passed over it and made the reference. The new ones obeyed it.

**Fix.** The trial only offers this, as `may_run_as_written`. Binding a new job accepts the offer, which `trimtab submit` leaves to the server. A job that an old server admitted runs the old way for good, and so do its forks.
A lost job or fork that is submitted again counts as new, as before ([N1202](n1200-n1202-a-job-that-goes-on-got-a-new-probe.md)). No fingerprint has changed.

**Tests.** `test_only_the_server_that_admits_a_job_decides_that_its_code_runs_as_written` in `python/tests/test_lost_own_models.py`, and `a_job_that_an_earlier_server_admitted_and_its_forks_never_run_as_written` in `crates/job/tests/job_file.rs`.

**Cost.** The protocol is now 13, so that a new server never has old hosts. A pool of `70367e43` therefore cannot be upgraded one process at a time, and must be restarted whole.
A job that an old server admits does not get the fixes of N1105, N1106 and N1108, whatever its client.
