# `cluster down` left a fleet's jobs with one copy (OP3)

**Found by** an independent tester of the operator's tools, a model, on a real Slurm. [An earlier entry](up5-su9-the-disks-of-spot-hosts.md) calls this setting not covered.

**How it showed.** A paused job had its second copies on spot hosts with `--host-disks`. After `cluster down` and the loss of one stable disk its data was lost, since Slurm gave the spot machines other ids at the next start.

**Cause.** The servers stopped first, and the spot hosts were then ended without a notice. A restart for changed flags did the same.

**Options.** A real SIGTERM to each spot host allows only its 25 s, and takes other code for Slurm, its steps and Ray. A drain is stored, and would have to be undone at the next start. Letting a spot host take over the folder on its machine helps only if the same machines come back.

**Fix.** Where spot hosts would not find their disks again, the launcher stops its servers with SIGUSR1. The leader saves the finished steps, and itself gives every spot host a notice of ten minutes. The ordinary hand-over then gives the stable hosts all copies.

**Test.** `a_fleet_that_stops_or_restarts_leaves_both_copies_on_its_stable_hosts`.

**Cost.** Stopping such a pool takes as long as those copies, and 45 s if the stable hosts cannot take them.

**What remains.** If the stable hosts lack the room or are away, if no server leads, or if the servers are of an earlier release, the pool stops with one copy as before. Only the server's log says so. The spot machines keep their old folders.

## What a tester of the fix found

A model tried the fix on a real Slurm with narrow links.

- **TD4.** Just after a preemption there were no leavers, so `cluster down` returned at once while repair was still making the copies of the hosts that had gone. The leader now also waits until no job's file is short. The test has that scene.
- **TD5.** Progress was a new maximum of the stable hosts' bytes, so deleting a job hid it, and the leader gave up after 45 s. Counting any growth since the last look was not enough, since eight files that share a narrow link arrive together after a minute. So the leader also asks the stable hosts whether a file is on its way. Only the tester's case shows this, since it needs links on which the copies take minutes.
