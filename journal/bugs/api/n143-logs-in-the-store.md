# N143: jobs' logs reached the metadata store past its limits

**How it showed.** In an attack on the fix of X2. A user paused a paused job and read its log, in a loop. Each round wrote the whole log of 20 kB again, and etcd's file grew by 1.7 MB a second
on a machine so busy that it took only 77 writes a second. It was not run until etcd was full. By reading, a log could have over 100 kB as JSON, while its job counts as 8 KiB, so that one user's 16,384 jobs could take most of etcd's quota.

**Cause.** Logs are written beside the term, so the rate of N42 did not apply. Their limit counted the messages alone, before they were escaped.

**Fix.** All logs together are written at 2 MiB a second, after a burst of 16 MiB, and a user reads four at once. A log that is written is cut to 64 MiB divided by the number of its owner's jobs.
It loses the model's lines first. A long state is stored as its hash.

**Tests.** `logs_cannot_fill_etcd_between_two_compactions` and `the_logs_of_a_user_with_many_jobs_are_short_however_they_are_escaped`.

**Cost.** A user with 2,000 jobs keeps 32 KiB of each log, and one with 16,384 keeps 4 KiB. A job with a long reason logs its state once more after an upgrade. Where hundreds of jobs print all the time, their lines reach the store seconds later.

**What remains.** By calculation, one user's logs can still take about 300 MB, since earlier ones are not cut. With the user's 128 MiB of jobs and two minutes of writes, that is under half of etcd's quota, so one user cannot fill it.
No limit covers the logs of all users together. About five users who each keep thousands of jobs with full logs could fill it.
[N540](n540-n541-n542-a-budget-for-the-store.md) has since closed that.
