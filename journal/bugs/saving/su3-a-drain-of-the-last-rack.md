# SU3: `drain` ignored `save.min_racks`

**How it showed.** An independent tester of suspected bugs, a model, found it. `drain` released the only host of the second rack, and left a job with `save.min_racks = 2` in one.

**Cause.** Only the number of copies held a drain back.

**Fix.** A host keeps draining while a file would have fewer racks than that without it. `hosts` names the job.

**Test.** `a_drain_waits_and_says_why_while_a_job_needs_its_rack` in `crates/chaos/tests/departures.rs`.

**Cost.** Such a drain waits for another rack, or for the job to be changed or deleted.
