# N901: a job had no status after a restart if the disks had filled up one after another

**How it showed.** The audit found it with `disks_run_out_of_inodes`. Three disks of five filled up, the job went on with the other two, and then those filled up too. After a restart of the server the job got 503. `27ee6b4` has it too.

**Cause.** The fix of [N854](n854-a-run-that-no-revision-can-end.md) relied on the newest revision that most hosts had, which was from before the job had moved.

**Fix.** It relies on the newest one with two copies, which is what confirms a revision when no other disk takes it.

**Test.** `a_job_keeps_its_status_when_the_disks_fill_up_one_after_another_and_the_servers_restart`.

**Cost.** None.
