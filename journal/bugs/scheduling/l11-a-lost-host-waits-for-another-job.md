# L11: a job that could not shrink waited minutes for a lost host

**How it showed.** In the simulator a job with `min_hosts = 4` lost one of its four hosts. It deserved one of another user's new job, and was queued for 289 s.

**Cause.** Hosts were taken only from jobs that had settled.

**Fix.** In the round in which a fault takes a job below its `min_hosts`, it may take what it lacks from the surplus of a job that has not settled, if that job
can run on. It has that right once for each fault, so the other job still gets to save steps.

**Test.** `a_lost_host_is_replaced_though_another_job_has_not_settled` in `chaos/tests/liveness.rs`.

**Cost.** The other job loses its unsaved steps once more.
