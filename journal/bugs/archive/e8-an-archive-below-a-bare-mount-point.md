# E8: a new cluster made its archive below a bare mount point

**How it showed.** An independent tester of suspected bugs, a model, deleted a job into such an archive.

**Cause.** `cluster up` made any folder that did not exist.

**Fix.** The parent must exist and have other entries. A bare mount point with stray files in it still passes.

**Test.** `no_archive_is_made_below_a_bare_mount_point`. It fails on the program before the fix.

**Cost.** Other places need `trimtab archive init`.

## A stray file (G10)

Another tester, also a model, put `NOT_MOUNTED` into the mount point. `delete` was then confirmed into the local disk, and `restore` found nothing once the disk was mounted.
Nothing in a folder tells whether it is a mount point, so the guess is gone. A new cluster makes its archive only beside or inside its own folder, and refuses any other absent one until `archive init` has been run.
Requiring `archive init` there too was weighed. It would break every trial on one machine, and an archive beside the pool is exactly as mounted as the pool. The same test has the stray file.
