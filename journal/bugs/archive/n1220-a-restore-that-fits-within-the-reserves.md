# N1220: a restore that fitted the disks failed after 60 s

**How it showed.** An independent tester restored a job of 37 MiB onto two disks of 88 MiB that held 37 MiB each. `70367e43` does that in 3 s. After the fix of
[N1143](n1142-n1143-a-restore-that-the-hosts-cannot-take.md), and before its release, the restore passed the check, wrote for 60 s, and failed.

**Cause.** The check took the reserve of the free space, and the hosts took that of the whole disk. Both also kept a restore from room that the last release had let it use.

**Fix.** A file of a restore still goes first to hosts that can take it outside their reserves. If those are too few, it may take a reserve, except for a margin for orders: 1/64 of the
free space and the job's own files, and at most 64 MiB. The check computes the same margin from the same sum, and leaves it twice, since a host can count a file twice while it is written.
The limit travels as a special estimate, so the protocol is unchanged.

**Tests.** `a_restore_that_fits_only_within_the_disks_reserves_succeeds` and `a_restore_leaves_only_the_margin_whatever_else_is_stored`.

**Cost.** As in the last release, a restore can take room that running jobs would have used. A job that needs the last 1/32 of the room, or the last 128 MiB if that is less, is refused.
A host of the last release keeps no margin. The check adds up the hosts' room, so it can still pass a restore that then fails, if hosts share a file system, or if only one placement of the copies fits.
