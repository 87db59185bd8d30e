# N1161: a new leader forgets which hosts were set aside as slow

This bug is open. It costs time, and changes no result.

**How it showed.** In an independent tester's run on a very busy machine, a host with syncs of 2 s was set aside, and then the leader changed. The new one gave the job that host again, and needed 9 s to leave it out.
Two more faults followed, and the job saved nothing for 35.1 s, which breaks P91. A slow disk and a change of leader alone stayed within 30 s.

**Cause.** All that `health` knows is in the leader's memory alone.

**Fix.** None has been tried, since it was found too late for this release. The store would have to keep each case with what its tests need, and a new leader would have to take those tests up, or the host would never return.

**Test.** `a_new_leader_leaves_out_a_host_that_the_last_one_found_slow` in `chaos/tests/liveness.rs` is expected to fail.
