# N663: with full disks, a restart of the server leaves a stalled job without a status

**How it showed.** An independent tester of the fixes found it on real processes, in four runs of four. The fix of [N660](bug-n660-a-step-that-was-passed-over.md) caused it, and the program from before that fix does not have it.
All disks filled up, the job stalled, and the server restarted. Status and export then got 503 for as long as the disks were full. A job that waits with one of two hosts dead does the same. Nothing is lost.

**Cause.** A new leader hides a job that wants hosts and has a file of a later step until a revision with its fence is on two disks. `is_fenced` lasts for one term, so each leader asks for a new fence, even if an earlier one covers those files.

**Open.** No fix was tried, for lack of time. The tester's idea is that no fence is needed if the listed generation exceeds that of every later file, or if every host has answered and none has a later manifest.
The fix of N660 stays, since that bug lost a job for good.

**Test.** `a_job_that_waits_on_full_disks_keeps_its_status_when_the_servers_restart`, in `chaos/tests/forgotten/known_issues.rs`, is expected to fail.
Its job also waits for a dead host. Without that, the simulated job's recovery removes the unsaved shards, and the bug does not show.
