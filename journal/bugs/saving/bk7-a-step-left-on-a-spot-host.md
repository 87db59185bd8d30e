# BK7: a step was committed on a stable host with a notice and on a spot host

**How it showed.** An independent tester of the fixes to hand-overs, a model, gave notice to the stable partner of a spot host. One more step was committed, too late to be handed over. When the spot host vanished, the job was lost.

**Cause.** The commit waited for a hand-over only if all holders had a notice, and only for files that no staying host had, of whichever kind.

**Fix.** Spot hosts count among the holders that may go, and a file that would be left on them alone counts as a last copy everywhere. It holds nothing up if no stable host has room for it.

**Test.** `a_stable_host_leaves_no_step_of_a_running_job_on_a_spot_host_alone` in `crates/chaos/tests/departures.rs`. Three of its twelve cases lose the job without the fix.

**Cost.** Beside spot hosts, the last commit before a stable host leaves waits for one more copy of that host's files. If those cannot be sent in time, the job computes its unsaved steps again, even if the host only restarts.
