# N951, N953: one damaged file put a whole archived job out of reach

**How it showed.** An independent tester flipped a bit in the archive of a deleted job, in a step that was not even kept. `restore` refused the job, although its last step and its kept steps were whole.

**Cause.** A restore needed every file, and nothing else reads an archive.

**Fix.** `restore` still refuses, since it must not give less than was archived unasked. Its error now names `--skip-damaged`, which leaves out the files that are damaged, unreadable or gone, and logs each.
The job is then like one whose pool has lost those files: its status says so, and its whole steps can be exported and forked.

**Test.** `the_whole_steps_of_a_damaged_archive_can_be_restored`.

**Cost.** One more flag, and a parameter of the route.

## The index and the newest manifest (N953)

**Cause.** Only the index had the job file, and a restore began only from the manifest that it names.

**Fix.** Whoever writes an index then writes it to `JOB/spare-index` too. With `--skip-damaged`, a restore takes the job file from there if the index is damaged or gone.
It begins from the newest intact manifest of that job file, up to the archived step, and the job's log says so if that step is an earlier one. The spare may therefore be out of date.

**Tests.** `the_kept_steps_of_an_archive_whose_newest_manifest_is_damaged_can_be_restored`, `a_job_that_is_restored_from_an_earlier_manifest_trains_on_to_the_same_weights`,
`an_archive_whose_index_is_damaged_or_gone_can_be_restored` and `a_spare_index_of_an_earlier_step_gives_the_newest`.

**Cost.** One more small file for each job, and one more write for each update. Earlier versions ignore it. An earlier manifest names history files that have since been merged, so a job that begins from one lacks those records.

**Still open (N1040).** An earlier release wrote no spare. If it has deleted the job and the index is damaged, no intact file has the job file, and a manifest has only its hash.
Believing an index that fails its checksum could train another job than the archived one. The expected failure is `an_earlier_releases_archive_whose_index_is_damaged_can_be_restored`.
