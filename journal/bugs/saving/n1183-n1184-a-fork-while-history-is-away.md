# N1183, N1184: a fork that was made while some history was only away lacked it for good

**How it showed.** An independent tester restarted two hosts before their disks were mounted, and forked a job. When the disks returned, the parent had all its drops again, and the fork did not. Deleting the parent then removed the last copies.

**Cause.** A fork names what its parent has lost under its own id, and nothing looked for that content under another name.

**Fix (N1183).** Before it removes anything, the repairer links each history file that has no copy to any file with the same hash. That other name stays until the fork has its own, even if the parent has been deleted.

**Test.** `history_that_was_away_when_a_job_was_forked_returns_to_the_fork`.

**Cost.** While some job lacks history, each pass of the repairer looks through the names of all files once more.

**N1184.** A fork of an earlier kept step needs only the first part of the file that has that step. The hash of that part is not known while the file is away, so the fork's manifest gets a name that no content has.
To name the whole file would put later steps of the parent into the fork, and would move every later place in a drop log. To refuse the fork would put a sound step out of reach when the file is really lost, so at first neither was built.
The fork is now refused before it writes anything, and `--skip-damaged` keeps the step within reach. A whole file that is missing needs no flag, since it returns.
The test is `a_fork_of_a_step_within_history_that_is_away_is_refused_unless_it_may_skip_that`.
