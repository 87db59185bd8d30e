# S4, A2: an empty store denied every job, and let another job take an id

**How it showed.** The store came back empty, and the hosts were late, or the first one had an empty disk too. The queue was empty, and a finished job
gave 404. Another job was accepted under its id, and the older job's submission was then removed.

**Cause.** With no revision, any one host was a quorum, and so was none at all unless `--expect-hosts` was given. Submissions under one id were
ordered by version alone, whichever job they were of.

**Fix.** Neither an empty store nor an empty disk has a vote, so a pool is new only once every expected host has reported. A job is refused an id
whose steps are on the disks without a record. If two jobs have one id all the same, the one that has saved steps keeps it, and a submission of
another owner or fingerprint never replaces a record that has any. A job that is submitted again after its record was lost is not shown until it has
taken up its steps.

**Tests.** `one_empty_disk_…` (two tests), `no_number_of_empty_disks_makes_a_pool_new_while_an_expected_host_is_away`,
`of_two_jobs_with_one_id_that_which_has_saved_steps_keeps_it` and `another_job_is_refused_the_id_of_steps_that_have_lost_their_record`, in
`crates/chaos/tests/forgotten/`.

**Cost.** A new pool answers nobody until all of its `--expect-hosts` have started once.
