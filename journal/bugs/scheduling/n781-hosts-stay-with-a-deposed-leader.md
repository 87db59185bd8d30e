# N781: hosts stayed for seconds with a leader that had lost its lease

**How it showed.** The author traced seed 1503292 with `--gradient-log --equal-contents`, which saved too few steps in 30 s. The leader was cut off from the store, and a standby took the lease after 4.3 s.
It had no hosts for another 5.3 s.

**Cause.** A leader keeps its hosts until it has asked the store in vain for 8 s, since the store may be down for all servers. Nothing told it or them that another server led.

**Fix.** A leader whose lease has lapsed orders a roll call. A server that holds a current lease welcomes a caller that is not its own host, which then leaves its old leader and does not call that for 2 s.

**Test.** In `hosts_leave_a_leader_that_is_cut_off_from_the_store_once_another_has_the_lease` in `chaos/tests/liveness.rs`, experts serve after 5.3 s, and after 11.3 s without the fix. The seed passes.

**Cost.** When the store is down for all servers, hosts call the standbys for a few seconds more.
