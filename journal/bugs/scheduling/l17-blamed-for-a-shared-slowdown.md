# L17: a healthy machine was left out when all hosts slowed down alike

**How it showed.** [On 1,000 hosts](../../decisions/step/a-thousand-hosts.md) the leader left out five machines for round trips such as 14 ms against 4, while all machines had become slower.

**Cause.** `cost::charge` billed all of a job's lateness to any host with a mild symptom. Among many hosts, one always has one.

**Fix.** A job remembers by how much a link, a disk or a processor has stood out while it kept its pace for 10 s and four saved steps. For ten minutes, a mild symptom of that part on any host counts
only if it is half as great again. A job that becomes much faster forgets this. A cap on the charge by what a symptom can explain was not built, because nothing measures how many round trips a step waits for.

**Tests.** `a_slightly_slow_link_is_not_blamed_when_all_hosts_slow_down_alike` in `coordinator/tests/unit/cost.rs` failed before. It now passes its symptoms through the new rule, as the leader does, and also lets the slowest
link move from host to host. The tests after it show that a part which gets worse is still blamed. The run on 1,000 hosts was not repeated.

**Cost.** A part that becomes up to half as bad again as a harmless one is found later, or not at all while its symptom is mild.

**Limits.** A symptom that first appears together with a shared slowdown cannot be told from its cause, as in the second case of [N12](n12-disks-slow-alike.md). The job then tries without that host, and takes it back if it is no faster.
Regrouping is still assumed to take 4 s, and hosts still return machine by machine.

**Second look.** The unit tests fail without the rule, and so does the new `a_delay_that_the_job_has_borne_is_not_blamed_for_a_shared_slowdown` in `chaos/tests/liveness.rs`, which runs the whole leader. Two tests after it were expected to fail.
- A delay of 30 ms, which alone costs no host its place, is blamed when all disks slow down with it. It is also blamed if it began a minute earlier in a running job, in which it cost about 5% of the pace.
- When every sync of a job with short steps begins to take 3 s, the hosts that write the manifest are left out again and again. It saved 3 steps in 200 s, with and without the fix of L13.

**The second is fixed.** The other disks were idle only because they waited for the manifest. A job now remembers for a minute how slow the calls of most of its disks have been. If they took 0.2 s or more, a disk has no symptom
unless its calls, or its spells without a break, are three times as long. `a_job_with_short_steps_keeps_its_hosts_when_all_syncs_begin_to_take_seconds` passes. The minutes that its restarts took were [N522](n521-n522-listings-of-hosts-in-backoff.md).
The cost is that a disk which stays slow after all have been is found later, by up to a minute.

**The first is fixed for disks.** Heartbeats say how long [the latest sync](n780-a-disk-with-more-to-do.md) took. While that is 0.2 s or more on most hosts, and three times what it was when the job's usual time was measured, no lateness
is charged to a mild symptom. Suspects are kept, so a large save acquits nobody. `a_delay_that_begins_with_a_shared_slowdown_is_not_blamed_for_it` failed before. The cost is that a mildly slow part is not found until the usual time has followed the disks.

**Processors** were [fixed later](e49-all-processors-slow-down.md).

**One lucky step set the pace.** `a_delay_that_the_job_has_borne_is_not_blamed_for_a_shared_slowdown` later failed before any disk had slowed. We first suspected the excuse for newcomers' links, wrongly.
The job's first step, which is timed alone, took 0.34 s and the others 0.44 s. The link became a suspect just then, and was charged the difference until it was left out. A job is no longer held to a usual time
that rests on one step of less than 2 s. The cost is that a mild fault which begins in the next two seconds counts as one that was there from the start.
