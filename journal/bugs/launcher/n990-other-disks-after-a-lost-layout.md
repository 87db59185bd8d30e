# N990: with the layout lost, a wrong `--host-disks` bound the pool to empty disks

**How it showed.** An independent tester of the fix of N755 removed the layout, and gave `cluster up` a relative `--host-disks` from another working directory. The pool started with empty disks, an intact job said `data was lost`, and the right path was then refused.

**Cause.** The check was skipped whenever the flag was given.

**Fix.** Without a layout, a start is refused if the place that it names has no disk, and `cluster.json` or the folder itself shows that the disks were elsewhere.

**Test.** `a_start_that_names_other_disks_is_refused_when_the_layout_is_lost`.

**Cost.** To start afresh in another place, the operator must create one folder, which the error names.
