# N822: two pools that deleted one job at once left the archive without it

**How it showed.** An independent tester of the operator's tools moved a job to a second pool with the same archive, and let both finish it. One server was stopped for 0.4 s during its `delete`, while the other pool deleted the job too.
Both were confirmed, and `restore` then lacked a manifest.

**Cause.** A writer looked once whether its index was the newest, and then removed a list of files. The other wrote its own index meanwhile, found those files still there, and removed the first one's.

**Fix.** A writer posts a notice of what it will remove, under `JOB/removals/`, before it looks at the index. A writer that has written its index waits for every notice that names one of its files, and only then copies what is missing.
Either the first sees the new index and removes nothing, or the second sees the notice. A notice is renewed each minute, with another look at the index, and is ignored after ten.

**Test.** `two_pools_that_delete_one_job_at_once_do_not_remove_each_others_files`.

**Cost.** Two more listings for each update, and one small file while it removes any. If a server dies meanwhile, another pool's update of that job can wait ten minutes, and its archiving of other jobs with it.
Earlier versions post no notices. A server that stops for over nine minutes just before one removal still made that one, until [N940](n940-n941-an-archive-writer-that-stops-for-long.md).
