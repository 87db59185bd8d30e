# N993, N994: when only one disk had room, a job lost its status, and versions of its log filled that disk

**How it showed.** An independent tester of the fix of [N901](n901-disks-that-fill-up-one-after-another.md) let four disks of five fill up in turn.

- **N993.** After a restart of the server the job got 503, though both of its witnesses had its step.
- **N994.** Each version of the job's log stayed on the last disk, twenty within a minute.

**Cause.** That disk took revisions that no other did, and the one that it had shared with a second disk was then removed as spent (N993). Older versions of a log were removed only once a newer one had two copies (N994).

**Fix.** The newest revision with two copies is never removed. A disk that takes a log loses the versions that were merged into it, whether or not another disk takes it.

**Tests.** `a_job_keeps_its_status_when_all_disks_but_one_fill_up_and_the_servers_restart` and `versions_of_a_log_do_not_pile_up_on_the_last_disk_with_room`.

**Cost.** Such a disk keeps one more revision. If every disk is full and a witness is down too, the job still has no status after a restart, until that host returns or a disk has room. Nothing then shows that its step was witnessed.
