# N1062: a copy of hard links started once its original had been moved

**How it showed.** An independent tester found it beside [N945](n945-a-copy-whose-original-was-moved.md). A cluster's folder was copied with `cp -al`, and the original was renamed. `delete` in the copy destroyed the original's job.

**Cause.** The check for hard links compared the folder only with what was in the original's old place.

**Fix.** A folder whose `control/door` has a second link is refused if `control/inode` shows that it is a copy, even in the original's place. Without that file, it is refused unless it is where the cluster last ran.

**Test.** `a_copy_that_is_made_of_hard_links_is_refused_after_its_original_was_moved`.

**Cost.** One of several snapshots that share their files must be copied with `cp -a` before it starts. So must a moved original that has such a copy and has only run under an earlier version.
A folder of an earlier version has no `control/inode`, so a copy of it that is put in the original's very place cannot be told from the original.
