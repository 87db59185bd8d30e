# N663: with full disks, a restart of the server left a stalled job without a status

**How it showed.** An independent tester of the fixes found it on real processes, in four runs of four. The fix of [N660](../store/n660-a-step-that-was-passed-over.md) caused it, and the program from before that fix does not have it.
All disks filled up, the job stalled, and the server restarted. Status and export then got 503 for as long as the disks were full. A job that waits with one of two hosts dead does the same. Nothing is lost.

**Cause.** A new leader hides a job that wants hosts and has a file of a later step until a revision with its fence is on two disks. `is_fenced` lasts for one term, so each leader asks for a new fence, even if an earlier one covers those files.

**Fix.** A job is withheld only until the pass that found it current has tried to publish its fence. If too few disks take that revision, the job is shown, and each later pass tries again.
Hiding it for longer protected nothing: the store can go back to the unseen commit whether or not the job is shown, and no file is removed without the fence.

**Test.** `a_job_that_waits_on_full_disks_keeps_its_status_when_the_servers_restart`, in `chaos/tests/forgotten/steps.rs`, fails without the fix.
Its job also waits for a dead host. Without that, the simulated job's recovery removes the unsaved shards, and the bug does not show.

**Cost.** None.
