# N843, N844: a pool waited for hosts that had no disk

**How it showed.** An independent tester of the operator's tools asked Slurm once for 16 hosts where it had room for three. Every later start with three submitted all 16, gave nodes to the wrong ones, and answered 503 for good (N843).
After a host with a dead machine had been forgotten, each start and each command on the stopped pool waited ten minutes for it, if there was no spare node (N844).

**Cause.** The layout kept the most hosts that had ever been asked for. All of those were started, awaited and expected.

**Fix.** A host that is not to train is left out if it has no folder in sight, and has never run or has been released. Nothing trains for a command on a stopped pool. If the presence files were lost, the lack of one counts for nothing.
A pool that is already in this state recovers at its next start.

**Tests.** `hosts_that_were_never_placed_are_not_awaited_once_fewer_are_asked_for` and `a_released_host_is_started_only_if_it_is_to_train`.

**Cost.** None. Hosts keep their numbers, so `cluster up` still waits in the queue for a released host whose number is below `--hosts`.
