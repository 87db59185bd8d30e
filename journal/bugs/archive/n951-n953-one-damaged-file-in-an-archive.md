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

## The archives of earlier releases (N1040)

**Cause.** `b61307b` and earlier releases wrote no spare, and nothing touched the archive of a job that had been deleted.

**Fix.** When a server first leads, and then weekly, it gives a spare to every job in the archive that has none, whether or not its pool has that job.

**Tests.** `any_pool_gives_an_earlier_releases_archive_a_second_index`, and `an_archive_whose_only_index_is_damaged_is_mended_from_its_job_file` for the remedy below.

**Cost.** One listing of the archive and one request for each of its jobs, at each start of a server that leads and each week. A pool that may only read the archive logs one warning.

**Still open.** The index may be damaged before any such server has seen it. No fix is possible then, since nothing else has the job file. A manifest and a claim have only its hash, and the record of a deleted job keeps only its name, steps and copies.
An index without code is about the size of one block of a disk, so a bad block takes all of it, and believing a part that fails its checksum could give the job another owner or other settings.
Whoever still has the job file can submit it under the same id in a pool that has not used that id. After one step, that pool's next update writes the index again, since the manifest's hash proves the job file. That does not work for a fork.
The expected failure is `an_earlier_releases_archive_whose_index_is_damaged_can_be_restored`.
