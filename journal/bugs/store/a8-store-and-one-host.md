# A8: losing the store and one host stopped a job on two hosts until an operator came

**How it showed.** The survivor had a whole copy and three hosts were idle, but the job gave 503 and saved nothing.

**Cause.** After a known loss the leader wanted answers from two of the job's own hosts, and only one was left.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). The third witness gives the second answer, or the survivor vouches for its own disk if it has not
restarted.

**Tests.** `a_job_on_two_hosts_goes_on_after_the_store_and_one_of_them_are_lost`, in `crates/chaos/tests/forgotten/`. The test that demanded the stall
now gives the third witness a disk from before the job, and demands the same; see [the replaced tests](../../decisions/project/tests-replaced.md).

**Cost.** None beyond that of witnessed records.
