# N1192: while a restored job waited for a later step, that step's snapshots and log were removed

**How it showed.** An independent tester archived a job with a gradient log at step 5, and paused it at step 10. The store and the job's submissions were lost, and the operator ran `restore`.
The two hosts with the manifests were then killed. When they returned, step 10 was lost for good.

**Cause.** The restored manifest names whole forms. The snapshots and the log up to step 5, on which step 10 is built, were named by no manifest that could be read, and so counted as garbage.
[N1070](n1070-n1071-a-restored-job-that-waits.md) had protected only the files of later steps.

**Fix.** While a job seeks a later step, that step's manifest counts as one that cannot be read. Every file of the job then stays, and keeps its copies.

**Test.** `no_file_is_garbage_while_a_restored_job_seeks_later_steps`.

**Cost.** Those files take their room until the absent hosts have returned or are forgotten.
