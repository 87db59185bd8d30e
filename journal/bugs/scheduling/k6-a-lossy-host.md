# K6: a host that lost a quarter of its packets could stall a job for 40 s

**How it showed.** In [one run of ten](../../decisions/scheduling/dead-links.md#a-host-that-loses-packets) of `audit/lossy_host.py`, no step was saved for 39.8 s.

**Cause.** Nothing measured a link's speed then, so such a host stayed in the job until two of its links had failed.

**Fix.** [Timing round trips](../../decisions/scheduling/slow-hosts.md) had already closed it, but the runs had never been repeated. Three runs before any further change held, with waits of at most 8.9 s.
[The fix of L13](l13-long-steps.md) adds that a link which fails sooner is blamed on its slow end. Ten runs were made with the first version of that rule, with the workload `fifth`, on four busy cores.

| Loss | Longest wait in each run |
|---|---|
| 20% | 7.3 and 4.3 s |
| 22% | 5.9 s |
| 25% | 8.9, 5.2 and 5.1 s |
| 28% | 6.9 s |
| 30% | 5.8, 9.0 and 7.0 s |

**Tests.** `a_host_that_loses_packets_is_left_out_until_it_heals` in `chaos/tests/slow.rs` allows 20 s at a loss of 25%. It is older than this entry. The case among the known issues no longer showed the bug, and was removed.
`audit/lossy_host.py` still runs it by hand.

**Cost.** None beyond that of L13. With long steps, a lossy link is part of what is open there.

**Second look.** That test fails when round trips give no symptom. It passes without the rule of L13, which has a unit test of its own.
