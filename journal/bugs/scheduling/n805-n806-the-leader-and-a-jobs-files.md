# N805, N806: the choice of a leader ignored where a job's files are

**How it showed.** An independent tester of the fix of [N547](n547-as-many-hosts-but-others.md) cut each of two servers off from other hosts, on real processes.

- **N805,** which that fix had caused before it was released. A second job was submitted that only the standby's hosts could run. The leader gave way, and the running job stopped, since the standby could not reach its files.
- **N806.** Only the standby reached the hosts with a job's files. The leader stayed, and the job waited for as long as the cut lasted.

**Cause.** A job counted as one that a server could run if that server's hosts had enough memory.

**Fix of N805.** A standby counts as running no job if it lacks a file of a job that is running. That only lowers a standby's standing, so two servers still do not take turns.

**Fix of N806.** A leader does not know which of the hosts that it lacks have a job's files, and if it gave way whenever a job is blocked, two servers would take turns over data that is really lost.
So a leader that cannot load or confirm a job notes the hosts that were away, and leaves that in the store for its successors (`membership/lacked.rs`). While the job stays at that step, it does not count for any server that lacks all of those hosts.
A standby that has one of them therefore gets one try. The leader's own failure counts only once it is in the store. The register's manifest holders were not used, since they are listed only while a job runs, and a job needs its shards too.

**Tests.** `a_leader_does_not_give_way_to_a_standby_that_cannot_reach_a_running_jobs_files`. `a_leader_gives_way_to_a_standby_with_as_many_hosts_if_only_those_have_a_jobs_files` was expected to fail, and passes unchanged.
`a_new_leader_gives_way_to_a_standby_with_fewer_hosts_if_only_those_have_a_jobs_files` covers a job that is not confirmed, and `two_servers_do_not_take_turns_over_a_job_whose_files_neither_has` the single try. Both fail without the fix.
On real processes, a job that was resumed during the tester's cut waited 10 s, and for the whole 75 s without the fix.

**Cost.** Queued jobs that only the standby could run wait, so that a running one goes on.
A try that finds nothing costs one or two changes of leader, which restart the other jobs. The record in the store takes at most 1,024 more names, and a job that does not fit gets no try.
