# EX10. Pointers of Git LFS were trained as text

**Found by** an independent tester of other people's files, a model.

**How it showed.** Eight pointers became eight documents.

**Cause.** Nothing knew their form.

**Fix.** A pointer is refused, whatever its suffix.

**Test.** `a_pointer_of_git_lfs_is_refused_whatever_it_stands_for`, which failed before the fix.

**Cost.** Each file of 120 to 1,023 bytes is opened once more.
