# E8: a new cluster made its archive below a bare mount point

**How it showed.** An independent tester of suspected bugs, a model, deleted a job into such an archive.

**Cause.** `cluster up` made any folder that did not exist.

**Fix.** The parent must exist and have other entries. A bare mount point with stray files in it still passes.

**Test.** `no_archive_is_made_below_a_bare_mount_point`. It fails on the program before the fix.

**Cost.** Other places need `trimtab archive init`.
