# L16: after the clock was set back, etcd's members took their own disks for copies

**How it showed.** The clock went back an hour under a running store. After the next restart of all members, they waited for `recover-etcd`.

**The cause.** A file that changed more than 5 s after the newest seal counts as put back. Files from before the step seemed up to an hour later than every new seal.

**The fix.** Each seal lists the change times that were ahead of it when it was made, and a file that still has one of them is etcd's own. Keeping only the latest such time, as was proposed, would have hidden every
restore until the clock had caught up.

**Test.** `members_and_hosts_keep_their_disks_after_the_clock_is_set_back`, which shifts files' times with a preloaded library.

**The cost.** One more walk over etcd's few files for each seal.
