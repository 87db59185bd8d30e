# Tests could stop a job's process before it had begun its program

**Found by** a test of `stuck_verify.rs` on starved cores, which failed with "verify gave no answer".

**Cause.** The tests' `job_process()` returned the host's first live child. The host waits for that child's `exec`, so a test that stopped it before then froze the host too.
That happened in 3 of 3 forced runs, and in 0 of 2 that stopped it later.

**Fix.** The function waits until the child's command line is that of a job's process. No assertion has changed.

**Cost.** None.
