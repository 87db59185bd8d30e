# OR18. A leader that could not call the hosts kept its lease

**Found by** an independent tester of orders, a model.

**How it showed.** A firewall's rule let the hosts call the leader, but not the other way round. No step was saved for the 75 s that were watched, although the standby reached every host.

**Cause.** The election counted a host by its session alone.

**Fix.** A leader whose unlisted hosts cost it its majority dials them. If that fails for six seconds, it says so in the lease and gives way as a slow leader does. A standby then counts only the callers that it has called back.

**Test.** `a_leader_that_cannot_call_the_hosts_gives_way`, which was an expected failure, and `servers_of_which_none_can_call_the_hosts_do_not_take_turns`. The tester's case holds.

**Cost.** One more connection for each host twice a second, only while most hosts list no files.

**On the way.** The report proposed to count a host that answers no listing as absent. Servers would then take turns for as long as disks hang, so the test is a new connection, which needs no disk.
