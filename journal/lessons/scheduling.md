# Health, scheduling and leadership: lessons

- **Slow is harder than dead.** Hosts must [measure each part](../decisions/scheduling/slow-hosts.md), and be compared with each other.
- **When all are slow alike, somebody still stands out.** Healthy hosts were blamed for [slow disks](../bugs/scheduling/n12-disks-slow-alike.md) and [slow processors](../bugs/scheduling/l17-blamed-for-a-shared-slowdown.md). Among many machines, a mild symptom must lie [beyond their spread](../decisions/step/the-worst-of-many.md).
- **A remedy has a cost.** Taking hosts back [starved a job](../decisions/step/real-machines.md), and moving it made it [hop between disks](../bugs/scheduling/n1080-a-job-hops-between-disks-that-tire.md). So [probe links](../decisions/scheduling/dead-links.md) and [prepare changes](../decisions/scheduling/hand-overs.md) while the job trains.
- **Decide in one place, and for each job.** Which hosts suit a job was [decided in several](../bugs/scheduling/l1-l5-l9-which-hosts-suit-a-job.md).
- **Fixed times break on long steps.** Jobs [preempted each other for ever](../bugs/scheduling/l4-preempted-before-a-saved-step.md), and the [30 s](../bugs/scheduling/l13-long-steps.md) can be used up.
- **Estimates will be wrong, so enforce limits.** A job that was estimated at 59 MB [took 4 GiB](../decisions/scheduling/job-limits.md). A job now runs in [a process that can be killed](../decisions/scheduling/job-process.md).
- **A new leader must inherit what the last one learned.** One [forgot the slow hosts](../bugs/scheduling/n1189-a-new-leader-forgets-slow-hosts.md).
