# CL3, RN9, OR17, CL4, RN25. A sweep showed old data's results, or queued a combination twice

**Found by** independent testers of orders, of clients and of runs, all models.

**How it showed.** After the data was prepared anew, the same command queued nothing and showed the old losses. After an interruption, or with `--set priority=1`, it queued jobs a second time.

**Cause.** Only the client looked for a sweep's jobs, by a hash of their text in a partly random id.

**Fix.** The server finds the member with the same swept values and fingerprint, or derives a new id from those, stepping past deleted ones. It refuses a job if a folder's digest differs from a member's. The client's hash is gone. Members from earlier releases are found by their values too.

**Test.** `a_sweep_has_one_job_for_each_combination_and_none_on_other_data`.

**Cost.** A repeated command checks every job again, and so needs its data. Against a server of an earlier release, this release's `sweep` queues every job again.
