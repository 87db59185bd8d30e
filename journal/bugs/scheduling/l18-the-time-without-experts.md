# L18: `status` understated how long experts were out of service

**How it showed.** In seed 1003145 the experts worked again 12.3 s after a link was cut, which was reported as 5.4 s.

**Cause.** Every fault but a lost host was dated from the end of its generation, which leaves out the timeout that found it.

**Fix.** A fault is dated from the last time at which all the job's hosts are known to have been at work: the last saved step, or the last second in which each finished a computation.
That covers dead links, stuck hosts and deadlocks alike, and needs nothing new from the hosts.

**Test.** `the_time_without_experts_includes_the_time_to_notice_a_dead_link` in `chaos/tests/liveness.rs`.

**Cost.** Hosts report once a second, so `serving_seconds` may now be up to two seconds too long, or more if a host was waiting for the others when the fault struck.

**Two more routes.** A host that was left out as slow was still dated from that decision, so a hung disk that stopped a job for 7.9 s was reported as 2.3 s. It is now dated like the other faults,
which `the_time_without_experts_includes_the_time_to_notice_a_hung_disk` checks. [A change of leader](n171-a-new-leader-dates-the-fault.md) is dated by the hosts, or by the last leader.

**A fault without a witness.** After a power cut of the whole pool neither remembers, and the fault was dated from the new term. It is now dated from the last saved step, which is early by at most the time between two saves.
Doing that for every change of leader would be simpler, but would report minutes for a job with long steps that lost five seconds. The test is `the_time_without_experts_includes_a_power_cut_of_the_whole_pool`.
