# N628: after `delete`, the folder of a `run` took no job again

**How it showed.** An independent tester of the clients and connectors ran a job, deleted it and ran it again. `run` asked for a new id, for which it has no flag, and refused any other job as a different one. A `fork` in that folder was refused likewise.

**Cause.** Both commands derive their id from what they are given, and an id is never used twice. The folder also went on remembering its job.

**Fix.** Both pass over the ids of deleted jobs, by adding `-2`, `-3` and so on, so the same command still resumes the same job. `delete` notes in the folder that its job is gone.

**Test.** `a_folder_takes_any_job_or_fork_once_its_own_is_deleted`.

**Cost.** Two more requests for each earlier deletion of the same job. `control/job.json` had a new field, `is_deleted`, until [N821](../upgrades/n821-a-deletion-that-the-folder-missed.md) replaced that note.
