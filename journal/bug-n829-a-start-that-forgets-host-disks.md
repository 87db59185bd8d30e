# N829: with `control/` lost, a start without `--host-disks` bound the pool to empty disks

**How it showed.** An independent tester of the fixes left the flag out once. The pool said `data was lost` of an intact job, and then refused the right flags.

**Cause.** The checks for a lost name and for lost machines ran only if the new start had the flag.

**Fix.** Without a layout, a start that lacks the flag is refused if `cluster.json` lists a host under `--host-disks`. The message names that folder.

**Test.** `a_start_that_forgets_host_disks_after_the_layout_was_lost_is_refused`.

**Cost.** If those disks are gone for good, `cluster.json` must be deleted, as the message says. If it is lost too, nothing in the folder says that the flag was given.
