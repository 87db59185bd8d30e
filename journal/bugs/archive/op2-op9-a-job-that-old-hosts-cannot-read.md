# OP2, OP9: hosts of the earlier release got a job that they could not read

**How it showed.** An independent tester of the operator's tools, a model, restored a job with five phases during an upgrade, and every old host was set aside. Another was submitted while an old host was away, and `verify` then called its gradient log damaged.

**Cause.** Only a submission was checked, and only against the hosts that were connected.

**Fix.** The scheduler, probes of the data and `verify` pass over such a host. A replay gets the job without the new keys of its data.

**Test.** `a_host_of_the_earlier_release_gets_no_job_that_it_cannot_read_but_can_replay_its_log`.

**Cost.** An old host still cannot replay the log of a job with another new key, such as `model.frozen_in_f32`. `verify` says so.
