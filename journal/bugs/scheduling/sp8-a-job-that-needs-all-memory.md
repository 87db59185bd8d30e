# SP8: a job that needed the memory of all its hosts failed when one restarted

**How it showed.** An independent tester of the training step, a model, found it. The leader started the job on the two hosts that were left, and it failed for its memory limit.

**Cause.** The test of room was waived for every host that a job holds.

**Fix.** Memory is waived only while the job has all its hosts. Otherwise it stalls, and says that too few have the memory.
A pipeline may need more on one more host, so the 32 numbers of hosts from the fewest that fit are each tried. That part comes from the report's figures, and has no test.

**Test.** `a_job_that_needs_the_memory_of_all_hosts_waits_for_one_that_restarts` in `crates/chaos/tests/needs.rs`.

**Cost.** Sizing a job takes up to 32 more placements. A pipeline does not shrink past a number of hosts on which it would not fit.
