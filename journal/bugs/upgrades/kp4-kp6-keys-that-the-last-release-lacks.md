# KP4, KP6. Keys that `1e2aad9c` cannot read

**Found by** an independent tester of upgrades and stored jobs, a model.

**How it showed.** A client of that release refused the `job_file` of an old fork with many phases (KP6). A pool with one old host refused more kinds of job than the changelog named (KP4).

**Cause.** The report pinned `data.carries_quotas`, although no default is applied to a fork. The changelog's list had not followed the new keys.

**Fix.** A fork's report lacks the pin. The changelog says to upgrade every host before submitting or forking. The refusal stays, since an old host cannot read those keys, even where they are `false`.

**Test.** `the_report_of_an_old_fork_with_many_phases_has_no_later_key`.

**Cost.** None.
