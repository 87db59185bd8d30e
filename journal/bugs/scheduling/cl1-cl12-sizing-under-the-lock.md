# CL1, CL12. One job file kept the whole pool down

**Found by** an independent tester of clients, a model.

**How it showed.** A valid job with 64 long patterns in `model.freeze`, or a sweep of 48 jobs with ordinary ones, made the server lose its lease again and again, also after a restart.

**Cause.** The scheduler built each job's layout several times, and matched every pattern against every tensor, under the leader's lock. The health watch and the repairer did the same, and so did the comparison with a standby between two renewals of the lease.

**Fix.** Jobs are sized on one thread for each user, for which a decision waits 0.1 s at most. Until its size is known, a running job keeps exactly the hosts that it had, and a queued one waits. The watch takes the size from the scheduler. The comparison with a standby leaves out a user whose jobs take over 0.5 s, and `verify` and forks size on a thread. The simulator still sizes inline.

**Test.** `a_user_whose_jobs_are_never_sized_holds_up_no_comparison`, and the end of the test of batches in `scheduler/fair_share.rs`. Both hold a worker for good, which the old code had no way to express, so only the testers' cases were seen to fail before.

**Cost.** A job that is slow to size starts later, and delays its owner's other jobs. Naming a lost chunk still builds one layout on a thread of the runtime, but not under the lock.
