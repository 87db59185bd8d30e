# OR15. After a change of leader, a new spot host inherited an old drain

**Found by** an independent tester of orders, a model.

**How it showed.** A drained spot host went, the server restarted 40 s later, and a new host of that name joined after 70 s. It stayed drained.

**Cause.** Each leader began the minute again for which a spot host is remembered.

**Fix.** The register says when each draining spot host went, and a new leader goes on from that time.

**Test.** `a_new_leader_does_not_begin_a_spot_hosts_minute_again`.

**Cost.** A revision has one more field, which earlier releases ignore. If the servers' clocks differ, the minute is off by as much.
