# TC2: a fork that was made before a dispute never got its parent's mark

**How it showed.** An independent tester, a model, forked a job on two hosts, and then had one of them err. The parent was marked from step 0 on, and the fork passed `verify` (4 of 4).

**Cause.** An accused host lay in one job's record, and was copied only when a fork was made.

**Fix.** A job's marks are worked out from the accusations of its whole family (`family.rs`): parents, forks, and their other forks. A deleted job keeps its accused hosts and its parent's id. A job's own code can accuse any host, so another user's fork cannot mark its parent. A seventh accused host, which was dropped, now marks its job from the start.

**Options.** Writing the accusation into each relative's record takes many swaps, which a crash or a fork in progress can come between. The register would grow with whatever users' code accuses.

**Test.** `a_dispute_marks_a_fork_that_was_made_before_it_although_its_parent_is_deleted`, `an_accusation_reaches_the_whole_family_whichever_jobs_were_deleted`, `another_users_fork_cannot_mark_its_parent` and `a_host_that_is_accused_after_many_others_still_marks_the_job`.

**Cost.** A status looks at every job's list of accused hosts. A relative is marked if the host has helped compute it at all, even if only after the fork. A fork that an earlier release has deleted no longer links its own forks to its parent. The archive hears of an accusation only through the jobs that the pool still has.
