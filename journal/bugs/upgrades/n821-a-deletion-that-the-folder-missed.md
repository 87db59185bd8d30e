# N821: the folder of a `run` took no other job if an earlier release had deleted its own

**How it showed.** The author followed up [N628](../launcher/n628-run-after-delete.md). `run` said that the folder "holds a different job". The same followed a deletion through the API.

**Cause.** Only this version's `delete --dir` noted the deletion in the folder.

**Fix.** `run` reads the job's newest submission on the hosts' disks, which every deletion has written. The note, and the field `is_deleted` of `control/job.json`, are gone.

**Test.** `a_folder_takes_another_job_whoever_has_deleted_its_own`.

**Cost.** `run` lists the hosts' folders before it starts.
