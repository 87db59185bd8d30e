# N599: a job waits while the hosts with both copies of a file take 8 to 18 s for a sync

**Open.** Nothing is lost, and the job goes on when either disk recovers or hangs for good.

**How it showed.** An independent tester of N522's fix made the syncs of two such hosts take 10 s. The job saved nothing for the 70 s that this lasted, though four healthy hosts were free. `27ee6b4` does the same.

**Cause.** A listing waits for a sync of the folder. The leader waits 8 s for a listing, and the host gives up the sync and lists without it only after 18 s.

**What was tried.** No fix. A host could list without the sync sooner, but the leader takes an answer for a sign that a hung disk has recovered (N461), so that needs a second kind of answer.

**Test.** `a_job_starts_from_a_step_whose_only_copies_are_on_hosts_whose_syncs_take_ten_seconds` is expected to fail.
