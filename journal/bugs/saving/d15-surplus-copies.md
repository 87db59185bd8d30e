# D15: a rolling restart filled the disks with surplus copies for good

**How it showed.** Four hosts with `--disk-mib 16` were restarted in turn. They then held up to 19.1 MiB, and the next job stayed queued for lack of disk.

**Cause.** The repairer copies a host's files soon after it has gone. When it returned, only the surplus copies of closed history were removed.
And nothing held the repairer's copies, or those of a restore, to the disk's capacity.

**Fix.**
- The surplus copies of every lasting file go, in the same way as those of history: one at a time, after the other holders have reread theirs, and never
  so that fewer failure domains are left. What the newest step needs is left alone while the job runs, since the job soon replaces it.
  The newest manifest and the submission keep their surplus.
- A put without a limit of its own may take the reserve, but no more than is free. Only submissions, revisions and commits are exempt.

**Tests.** `the_copies_that_a_rolling_restart_has_added_go_again` and `a_copy_may_take_the_reserve_but_never_passes_the_capacity` fail without the fix.
The case that first showed it holds on real processes.

**Cost.** Each surplus copy that goes has the others reread first. A file stays short of a copy if no disk has room for one within `--disk-mib`.
