# L1, L5, L9: which hosts suit a job was decided in several places, and partly for the whole pool

**How it showed.**
- L1: with a job queued that needed every host, a running job kept a host with a dead link or a failed disk, and saved no more steps.
- L5: a job that had too few hosts for its `save.copies` was still given hosts, which stayed idle while a job that fitted waited.
- L9: a slow host was set aside although the spares had too little memory, and the job then had no hosts.

**Cause.** Hosts in backoff were offered to all jobs as soon as any job needed them. The copies were checked only after the policy had
divided the pool. Four functions counted a job's spares, and none knew its memory.

**Fix.** The policy is offered every host, with its backoff. It gives a host in backoff only to a job that too few others suit, and divides the
trusted hosts apart from those. It reports the memory that each job needs. `jobs/suitability.rs` answers all other questions about a job's
spares and holders with that figure. A job that lacks the hosts for its copies makes no claim.

**Tests.** In `chaos/tests/liveness.rs`, the three `…_while_a_job_that_needs_every_host_is_queued` and
`a_job_with_too_few_hosts_for_its_copies_leaves_them_to_one_that_fits`. In `term/tests.rs`, `spares_that_are_too_small_are_no_reason_to_give_up_a_host`
and `a_job_keeps_a_host_in_backoff_that_it_needs_for_its_memory`.
The case that first showed it was run again on real processes, and held.

**Cost.** `Offer` and `Grant` each have a new field, and a `Policy` must now heed the backoff itself.
