# E40. A restore whose files fitted on too few disks failed only after it had written some

**Found by** the project's own notes.

**How it showed.** Two disks of 3 MiB passed for room for a file of over 3 MiB.

**Cause.** The check added up the hosts' room.

**Fix.** For each size, it also counts how many files of at least that size each disk can take.

**Test.** `a_restore_whose_files_fit_on_too_few_disks_is_refused_at_once` and `no_file_is_divided_among_disks`.

**Cost.** It remains open in part. An exact answer is bin packing, and hosts do not report which file system they are on.
