# D6: a pool that was behind destroyed the newer archive of the same job

**How it showed.** One pool archived a job at step 400 and deleted it. Another had the same job at step 25, and its server restarted. The archive lost the kept steps 10 and 20, and `restore` failed.

**Cause.** `Archive::update` removed every file below its own step that its own manifest did not name, whatever the newest index was. Until a first copy had its index, any job with that id counted as the same.

**Fix.**
- A pool changes nothing if the newest index is later than its step, or keeps a step that it does not keep, and says so. It checks again after copying.
- It removes only the files that a replaced index led to, and only if its own index is still the newest (`archive/retire.rs`). Files that no index leads to stay for a day, since they may be another pool's copy in progress. Only `trimtab archive` and `delete` remove those of earlier steps at once.
- It lists the files again before and after it writes its index, and copies what has gone.
- `JOB/claim` is created before the first file, and names the owner, the fingerprint and the version of the arithmetic.
- One server makes one change to a job's archive at a time.

The archive has no lock that pools share. If two pools update one job at the same instant, one can still remove a file that the other has just found present. The other's next check puts it back.

**Tests.** `a_pool_that_is_behind_the_archive_or_keeps_fewer_steps_leaves_it_alone` and `a_first_copy_that_has_no_index_yet_keeps_another_job_from_its_id`.
`a_later_step_replaces_the_index_and_the_files_of_an_earlier_one` shows that space is still freed.

**Cost.** An update lists the job's files four times, and not once, and reads the old index and manifest a few times more. An interrupted copy takes up space until one of those commands, or the first update or weekly check after a day.
The archive has one more small file for each job, which earlier versions ignore.
