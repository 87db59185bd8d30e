# D2, D2b: after a rack had been away, a running job kept both copies in the other rack for good

**How it showed.** One of two racks was off for a few seconds. Over 1,000 steps later every copy still lay in the other, and the job was lost with it (D2).
If the second rack's hosts were `--storage-only`, the job's state was never there at all (D2b).

**Cause.** Copysets are fixed when a generation is formed, and a job that had all the hosts it wanted got no new one. A generation's spare holders
were taken from the hosts that can train.

**Fix.** [`suitability.rs`](../../../crates/coordinator/src/state/jobs/suitability.rs) says which hosts may keep a job's copies, and has storage-only hosts among them.
A generation whose copies lie in too few failure domains ends with the first step that it saves once a trusted spare in another domain has been
answering for 3 s ([N124](n124-rack-lost-as-another-returns.md) has since removed both waits). Until then `status` says that the copies are in one failure domain, as it did before.

**Test.** `a_running_job_saves_to_a_rack_that_has_returned_even_if_that_only_stores` fails without the fix. Both cases that first showed it hold on real processes.

**Cost.** One more generation, which is about one step, when a rack returns. A job with a gradient log then sends one snapshot of each chunk.
Saves may now wait for a storage-only host in another rack.
