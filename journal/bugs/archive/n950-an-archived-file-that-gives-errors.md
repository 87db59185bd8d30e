# N950: an archived file that gave read errors was never replaced

**How it showed.** An independent tester gave one archived file a bad sector. No check of that job ended any more, so other damaged files stayed too, and `archive` and `delete` got 503 for good.

**Cause.** Only a wrong hash counted as damage, and any other error ended the check.

**Fix.** A file that cannot be read, while the archive still answers for it, is written again. Manifests are written first, since the archive is judged by them.
Such an error is never a reason to remove anything, since it may pass.

**Test.** `archived_files_that_give_errors_are_replaced`.

**Cost.** A read that fails by chance costs one needless write. An unreadable index, or an unreadable manifest that the pool no longer has, still stops updates with its error until it is removed by hand.
