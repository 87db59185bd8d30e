# One breach of the memory limit cost a day of the slowest plan, and two failed the job

**Seen.** Testers and a reviewer, all models, saw that a job ran three to four times as slowly after it had passed its limit once. It had lost whole layers, so each further loss cost the whole step. A second breach within a day, on any host, failed it.

**Cause.** The leader knew two plans, the fastest and the leanest, and took a second breach for proof that the job could not run.

**Fix.** `state/jobs/breaches.rs` gives plans 92% of each host after one breach, 70% after two, and the leanest plan after three. Each hour without one gives a step back, by a hand-over, and that time doubles after a relapse. The job fails only if the leanest plan passes the limit and no step was saved since the breach before.
The count of crashes that fails a job also rises by one for each 32 hosts.

**Tests.** Those of `breaches.rs`. They replace `a_job_fails_the_second_time_that_it_passes_a_limit`, which asserted the fault. `a_job_that_takes_more_memory_than_estimated_fails_alone` is unchanged.

**Cost.** A job that cannot fit at all is tried four times and not twice. One that leaks, and saves a step between its breaches, is no longer failed. A new leader forgets the breaches, as before.
