# N1142, N1143: a restore that the hosts could not take gave no cause, and filled their disks

**How it showed.** Both were leads, which a developer confirmed on real processes. In a pool of two hosts of which one was draining (N1142), and in one whose disks were too small (N1143), `restore` tried for 60 s,
and then said that "only 1 of 2 hosts could store" some file. In the second case each attempt wrote until a disk had no room left.

**Cause.** A restore did not ask what the hosts could take, and its files had the limit of a repair, which may use a disk's reserve.

**Fix.** Before it writes anything, a restore compares the size of the job's copies with the room on the hosts that are not draining. Its error gives both, or the number of hosts that it needs, and names those that are draining or do not answer.
That is a 409 if every host has answered, and otherwise a 503. Its files then take nothing of a disk's reserve, and go first to hosts that had room at the last inventory. That also covers hosts that share a file system, and disks that fill meanwhile.

A pool of two hosts demands two copies of every job, so the restore does not lower `save.copies` while one of them drains.

**Tests.** `a_restore_that_a_draining_host_prevents_says_so` and `a_restore_that_does_not_fit_is_refused_before_it_fills_a_disk`.

**Cost.** A restore takes one more inventory, lists the archived files, and reads the kept steps' manifests twice. A job that would fit only within the disks' reserves was refused, until the fix of [N1220](n1220-a-restore-that-fits-within-the-reserves.md).
