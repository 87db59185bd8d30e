# N951, N953: one damaged file put a whole archived job out of reach

**How it showed.** An independent tester flipped a bit in the archive of a deleted job, in a step that was not even kept. `restore` refused the job, although its last step and its kept steps were whole.

**Cause.** A restore needed every file, and nothing else reads an archive.

**Fix.** `restore` still refuses, since it must not give less than was archived unasked. Its error now names `--skip-damaged`, which leaves out the files that are damaged, unreadable or gone, and logs each.
The job is then like one whose pool has lost those files: its status says so, and its whole steps can be exported and forked.

**Test.** `the_whole_steps_of_a_damaged_archive_can_be_restored`.

**Cost.** One more flag, and a parameter of the route.

**Still open (N953).** Only the index has the job file, and only the newest manifest lists the history and the kept steps, so a restore needs those two. The manifests of earlier steps name history files that have since been merged,
and a job that began from one would have to be told apart from the archived one when it is archived again. That was not built. The expected failure is `the_kept_steps_of_an_archive_whose_newest_manifest_is_damaged_can_be_restored`.
