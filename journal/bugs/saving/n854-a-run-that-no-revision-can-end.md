# N854: a job that was running when the disks filled up had no status after a restart

**How it showed.** An independent tester of the fix of [N663](n663-no-status-on-full-disks-after-a-restart.md) used up every inode of the hosts' disks, and restarted the server. The stalled job got 503 until there was room. `27ee6b4` has it too.

**Cause.** A new leader showed a job that the register lists as running only after a revision of its own, in case the last commit had not been witnessed.

**Fix.** If no revision can be written, the leader reads the newest one that two hosts have. It shows the job if that lists its order, and either lists its step or names witnesses that all have the step's commit.

**Test.** `a_job_that_was_running_when_the_disks_filled_up_keeps_its_status_when_the_servers_restart`.

**Cost.** None. A job whose last commit had not reached all its witnesses when the disks filled up still waits for room, since nothing else would keep that step from being undone.

**Attacked.** A second tester left room on one disk, whose newer revision hid the one that most hosts had. The tester also saw that the job's commit files might be removed, although the disks still list its run.
Both are mended, and the test covers them.
