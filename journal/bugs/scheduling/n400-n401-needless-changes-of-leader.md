# N400 and N401: a host that died or lost packets changed the leader

Both came with [the fix of N170](n170-the-wrong-server-leads.md), and need a job that lacks hosts. Every change of leader restarts all other jobs.

**How it showed.**
- **N400.** Each server was cut off from one host. When a third host was killed, the leader gave way to a standby that was no better. It showed in the simulator and on real processes.
- **N401.** In the simulator, an idle host lost 75% of its packets. The two servers changed places five times in 200 s.

**Cause.** The leader stopped counting a host as soon as its connection ended. A standby counted it for 2 s after any one call, and a lossy host's call reaches either server by chance.

**Fix.** The number of hosts that a standby must exceed includes those that the leader has heard in the last 6 s. A prompt standby counts a host without a leader only after eight calls that were at most 2 s apart.

**Tests.** `a_host_that_dies_during_a_roll_call_does_not_change_the_leader` and `servers_do_not_take_turns_for_a_host_that_loses_most_packets` in `chaos/tests/liveness.rs`. Both scripts changed the leader before.
Six runs of 300 s with losses of 50 to 80% now have no change, and neither had one rerun of N400 on real processes.

**Cost.** A leader whose connections are reset gives way up to 3 s later. A standby that is slow itself still counts single calls, since no host's calls reach it steadily.

**Attacked.** Each test fails with its own part of the fix switched off. On real processes a host that froze, and one that crashed four times in a row, changed no leader, but [one that thawed did](n566-a-host-that-thaws-changes-the-leader.md).
