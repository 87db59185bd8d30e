# CL17, RN22, RN27. A job with one of `eval.sets` on a hung mount kept taking other jobs' hosts

**Found by** independent testers of clients and of runs, both models.

**How it showed.** The job took all hosts again and again, and hung on them for 12, 24 and then 48 s. A host that lacked a set ended one generation after another.

**Cause.** The hosts' test of a job's data read only `data.path`, and so passed.

**Fix.** It also reads some of each set's sample, and opens `init.path` until the job has saved a step.

**Test.** `a_job_takes_no_hosts_while_one_of_its_sets_hangs`. No test covers `init.path`, of which the probe reads only the headers.

**Cost.** A probe takes longer for a job with many sets.
