# N945: a copy of a cluster took the disks of an original that had been moved

**How it showed.** The author reproduced it from a lead. A cluster whose disks lay behind links was copied, and the original was renamed. `delete` in the copy destroyed the job, and the original no longer started.
If the original had run in its new place first, commands in the copy hung.

**Cause.** The check of [N823](n823-a-copy-with-links-to-the-disks.md) looked for the original only in its old place, and took it for deleted otherwise.

**Fix.** `control/inode` holds the inode number of `control/`, which tells a copy from a move. A copy in a new place that has disks or records outside its folder does not start until that file is deleted, since only its user knows whether the original still exists.

**Test.** `a_copy_does_not_take_the_disks_of_an_original_that_was_moved`.

**Cost.** One more step when such a copy takes its original's place under another path, or when the folder is moved to another file system. A folder gets the file at its first start with this version.
