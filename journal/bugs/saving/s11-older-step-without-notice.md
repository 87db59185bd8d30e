# S11: a job went on from an older step with no notice

**How it showed.** The store was lost, and both hosts of a job were restored from a backup. Clients saw step 5 after step 9, with no reason.

**Cause.** The register did not list the further steps of a running job, and no other host knew of them.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). The third witness knows of step 9, so the status says `data was lost`.

**Tests.** `a_job_that_goes_on_from_an_older_step_says_so`, in `crates/chaos/tests/forgotten/`.

**Cost.** None beyond that of witnessed records.
