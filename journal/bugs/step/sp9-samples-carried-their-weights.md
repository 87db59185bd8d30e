# SP9. A job with `checks.one_in = 1` passed its memory limit

**Found by** an independent tester of the step, a model.

**How it showed.** A job with an estimate of 243 MiB failed on hosts of 300 MiB.

**Cause.** Each sampled expert chunk left at once, with its own copy of the expert's weights. The limit on samples was tested only before a microbatch.

**Fix.** A sample takes room before its weights are packed, and gives it back when it is settled. Probation and the confirmation of a step take the same path. No estimate has changed.

**Test.** `a_job_that_checks_every_chunk_of_large_experts_fits`. The tester's case holds. Two jobs with this key whose memory is mostly activations also ran on hosts that had only their estimates.

**Cost.** Samples may leave later. That time was not measured.
