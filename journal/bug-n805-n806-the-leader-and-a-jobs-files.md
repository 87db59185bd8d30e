# N805, N806: the choice of a leader ignored where a job's files are

**How it showed.** An independent tester of the fix of [N547](bug-n547-as-many-hosts-but-others.md) cut each of two servers off from other hosts, on real processes.

- **N805,** which that fix had caused before it was released. A second job was submitted that only the standby's hosts could run. The leader gave way, and the running job stopped, since the standby could not reach its files.
- **N806.** Only the standby reached the hosts with a job's files. The leader stayed, and the job waited for as long as the cut lasted.

**Cause.** A job counted as one that a server could run if that server's hosts had enough memory.

**Fix of N805.** A standby counts as running no job if it lacks a file of a job that is running. That only lowers a standby's standing, so two servers still do not take turns.

**N806 is open,** and no fix was tried. A leader does not know which of the hosts that it lacks have a job's files. If it gave way whenever a job is blocked, two servers would take turns over a job whose data is really lost.
The register's manifest holders are known to both, and could be part of their standings.

**Tests.** `a_leader_does_not_give_way_to_a_standby_that_cannot_reach_a_running_jobs_files`. `a_leader_gives_way_to_a_standby_with_as_many_hosts_if_only_those_have_a_jobs_files` is expected to fail.

**Cost.** Queued jobs that only the standby could run wait, so that a running one goes on.
