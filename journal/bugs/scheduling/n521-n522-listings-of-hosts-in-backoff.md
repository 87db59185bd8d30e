# N521 and N522: a job did not start while it needed a slow host in backoff

**How it showed.** The author found both while tracing seed 301580 with `--slow-parts --gradient-log --equal-contents`, and a test of [L17](l17-blamed-for-a-shared-slowdown.md).

- **N521.** A job that could not do without a host in backoff never started if that host's listing took over 2 s. In the seed it also chose that host again and again, although a healthy one was in backoff too.
- **N522.** Three disks of eight began to take 3 s for a sync, and were left out. They had the only copies of a file, and the job saved nothing in the next 120 s.

**Cause.** A host in backoff gets 2 s for a listing, so that it does not delay every recovery. In N521 each miss set it aside for longer. In N522 the job was blocked, the repairer then waited for 8 s and unblocked it,
and its next start waited for 2 s and blocked it again.

**Fix.** The hosts that a job was granted get the full 8 s. A job is blocked only after every host has had that long. A host that [misses those too](n461-two-faults-and-two-pauses.md) is the very last resort.

**Tests.** `a_job_starts_on_a_slow_host_in_backoff_that_it_cannot_do_without` and `a_job_starts_from_a_step_whose_only_copies_are_on_slow_hosts_in_backoff` in `chaos/tests/liveness.rs` fail without the fix.
The second now waits for 12 s, and the seed passes.

**Cost.** A job that lacks a file is shown as stalled up to 8 s later if a host in backoff does not answer.
