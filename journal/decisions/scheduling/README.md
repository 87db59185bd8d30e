# Health, scheduling and leadership: decisions

| Entry | Decision |
|---|---|
| [job-limits](job-limits.md) | Memory and disk are enforced, so that a job with a wrong estimate stops alone. **Partly gone:** stopping threads in the allocator, and the writers' credits. |
| [slow-hosts](slow-hosts.md) | Hosts measure their processor, disk, link and process, and the leader compares them. |
| [spot-hosts](spot-hosts.md) | One copy of every step lies on hosts that cannot be taken back. |
| [hand-overs](hand-overs.md) | Joins, drains and notices are prepared in the background, and take effect between two steps. |
| [replacing-a-host](replacing-a-host.md) | A large job's newcomer waits for a leaver, and takes its place through relays. |
| [outliving-a-host](outliving-a-host.md) | On whole layers the pass goes on after a loss, and the next generation only finishes the step. |
| [planned-changes](planned-changes.md) | A join, drain, pause, preemption or SIGTERM saves a step first. |
| [dead-links](dead-links.md) | Hosts probe each other, so that testing a link does not stop a job. |
| [loading-by-progress](loading-by-progress.md) | A generation that loads is ended when nothing moves, and not after a fixed time. |
| [job-process](job-process.md) | A job runs in a child process, which its host can kill. |
| [removing-the-sentries](removing-the-sentries.md) | Every host sends its heartbeats to the leader itself. |
| [heartbeats](heartbeats.md) | **Gone.** Sentries that relayed the heartbeats of a large pool. |
| [hung-hosts](hung-hosts.md) | **Gone.** A watchdog for compute threads that hang. |
| [scheduling](scheduling.md) | Preempt freely, but never twice in a hurry. |
| [weights-caps-and-reservations](weights-caps-and-reservations.md) | Administrators' orders live in the register, and fair share remembers days. |
| [a-new-leader](a-new-leader.md) | One record hands all grants and each user's recent use to the next leader. |
| [adopting-generations](adopting-generations.md) | A new leader lets running generations go on, and learns which hosts were set aside. |
| [four-thousand-hosts](four-thousand-hosts.md) | What grew with the square of the hosts on the leader, and what replaced it. |
| [sweeps](sweeps.md) | A sweep is a section of its jobs' files, and the leader cancels those that diverge or fall 15% behind. |
| [time-spent-awake](time-spent-awake.md) | A process that has stood still blames nobody for that time. |
| [serving-again-on-128-machines](serving-again-on-128-machines.md) | Where the time after a fault goes on 128 machines, and what the shorter timeouts did there. |
| [what-a-job-takes-of-the-disks](what-a-job-takes-of-the-disks.md) | One function counts a job's bytes: its peak for a cap, and what it needs for the default bound. |
