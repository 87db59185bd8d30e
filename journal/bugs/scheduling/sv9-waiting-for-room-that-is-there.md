# SV9: after a pause, a job waited for disk space that it had

**How it showed.** An independent tester of saving, a model, found it. On disks of 1.1 times its estimate, a resumed job stalled for good with half of each disk free.

**Cause.** Only the repairer removes an earlier generation's steps, and the new one filled the disk first. It then asked for more room than would ever be free.

**Fix.** On tight disks a generation's first two commits are acknowledged only after a pass of the repairer, or after 3 s. A job without hosts tries a full disk again after 30 s, and then less and less often.

**Test.** `the_steps_from_before_a_pause_do_not_fill_tight_disks` and `a_tight_disk_that_was_full_for_a_moment_is_tried_again` in `crates/chaos/tests/needs.rs`.

**Cost.** A start takes about 1.5 s longer if a disk has room for fewer than eight saves. A job whose disks are truly full wastes a step on each attempt.
