# RN8. A mixture with many short phases starved a source

**Found by** an independent tester of data and forks, a model.

**How it showed.** A source with 3% in each of 200 phases gave none of 3,200 sequences.

**Cause.** Each phase rounded by itself.

**Fix.** With `data.carries_quotas`, a phase begins with the remainders of the last, and a fork's position has them. New jobs with more than four phases get the key.

**Test.** `many_short_phases_starve_no_source_and_a_saved_job_keeps_its_batches` in `crates/job/tests/fork_data.rs`.

**Cost.** A new key of protocol 15. Saved jobs keep their batches, and so the fault. Jobs with fewer phases keep their fingerprints, and can be off by about a sequence for each.
