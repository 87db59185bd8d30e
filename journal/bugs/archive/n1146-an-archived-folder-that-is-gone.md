# N1146: a job whose whole folder was gone from the archive was not archived again

**How it showed.** An independent tester replaced the archive's disk with an empty one. Both servers led again in turn, and the archive stayed empty.

**Cause.** A check of the archive passed over a job that had no file there, and a server remembers what it has archived for as long as it runs.

**Fix.** A check also ends in an update if the job has ended or has a kept step.

**Test.** `a_job_whose_whole_folder_is_gone_from_the_archive_is_archived_again_at_the_next_check`.

**Cost.** A job may get one more update if it is checked just before its first.
