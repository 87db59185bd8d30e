# S9, A5: one old disk and one absent host showed an earlier step

**How it showed.** The store and one disk of a job on two hosts went back, and the other host was away. Clients saw an earlier step, although other
hosts were up.

**Cause.** Only the job's two disks knew of a commit, and one of them answered alone unless a loss was known.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). A third host witnesses each commit. One witness answers alone only if its process has run since it
was chosen, and finds on its disk what it has acknowledged. A first draft let one answer after 15 s, which a long absence defeats.

**Tests.** `a_job_on_two_hosts_is_not_set_back_by_one_old_disk`, `one_old_witness_never_answers_for_the_others_however_long_they_are_away`,
`nor_does_one_whose_disk_went_back_while_it_ran` and `two_witnesses_with_empty_disks_do_not_answer_for_the_third`, in `crates/chaos/tests/forgotten/`.

**Cost.** If a new leader hears only one of a job's witnesses, and that one has restarted, the job waits until another returns or is forgotten.
