# CT10. `Batches` of an older job's report gave other tokens

**Found by** an independent tester of clients, a model.

**How it showed.** For a job of `1e2aad9c` with five phases, four steps differed from what it had read.

**Cause.** The report's job file lacked `carries_quotas = false`, so it was bound like a new job.

**Fix.** The report names the key.

**Test.** `many_short_phases_starve_no_source_and_a_saved_job_keeps_its_batches`.

**Cost.** None was measured.
