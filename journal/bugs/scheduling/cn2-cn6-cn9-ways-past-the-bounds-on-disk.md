# Ways past the bounds on disk, and sound jobs that waited for good

**Found by** four independent testers, which were models, in plain use. G40 was in the project's own records.

| Ids | How it showed | Cause | Fix |
|---|---|---|---|
| CN2, RC3 | Six jobs took 217 MiB under a cap of 120, and `user list` said 36. | Equal contents counted once, although only forks link them. | Only a file that a fork has inherited can count as a link. Its name says so. |
| CN10, RC6 | Forks took 262 of 264 free MiB. | A fork has a saved step, and so counted as begun. | A job has begun once it has passed the step with which it came. |
| CN12, G40 | More copies of a finished job, or a fork's first files, passed a cap. | Only the scheduler looked at bounds. | Such an order takes its room first, or is refused. A file counts with the copies that it is due. |
| CN9, RC7 | Revoking a user started the jobs that waited for room. | Only users with a token were bounded. | Everybody is, except administrators. |
| TA2 | One spot host halved the estimate of a job on stable hosts. | Any spot host stood for one copy of every job. | A cap counts all copies, and the default bound goes by the hosts that the job can have. |
| CN6, RC9 | A fork that added 9 MiB waited with 60 left. | The scheduler counted kept steps from step 1, while admission did not. | [One function](../../decisions/scheduling/what-a-job-takes-of-the-disks.md) counts what is still to come. That also mends a late change of `save.keep_every`. |
| CN13, RC8 | A job that the pool could never run kept a small one waiting. | Every queued job was promised its room. | Room is promised when a job gets hosts, and stays so while the pool could run it. |
| MA6 | A job was refused just after another was deleted. | Free space was that of the last inventory. | Admission adds what deleted jobs still take. |

The default bound also counted a finished job's estimate as free room, until the next inventory.

**Tests.** Those of `crates/coordinator/src/scheduler/tests/disk_bounds.rs`, `a_user_stays_bounded_once_they_are_revoked`, and on real disks those of `crates/cli/tests/end_to_end/disk_bounds.rs`.

**Cost and limits.**

- A cap must allow a job's peak, which is up to nine times its state in each copy, where the scheduler had asked for three.
- Two forks of one step of a running job with a gradient log each replay it, and count once until they have saved two steps. Files that repair has linked by chance count twice.
- Administrators have no default bound, and their restores pass none. Hosts that share a file system still count its room several times.
