# ST1: 64 notices at once made the leader hang up on all of a job's hosts

**How it showed.** A job ran on 80 spot and three stable hosts with `save.every = 1000`, and all spot hosts got SIGTERM. The leader closed the connections of all 83, and the job began again at step 0,
although six or seven steps were finished. It broke in 6 of 7 runs with 64 notices, and held with 63.

**Cause.** The leader sent every host one `HandIn` order for each leaver, within one event. A session's queue had 64 places, and a full one ended the session.
The host's queue to its job's process was as short, and dropped what did not fit without a word. That could have been the order to save or to stop.

**Fix.** One order lists all leavers that a pass of the scheduler finds. Both queues are now bounded by time, and not by a count: a host that reads nothing for its heartbeat timeout loses its session,
and a process that takes no orders sends no heartbeats either. Their senders cannot wait for room, so any count would turn some burst into a fault.

**Other options.** Longer queues alone would carry a million orders for 1,000 leavers. Telling only a leaver's own replica group needs the placement, which a leader that has adopted a generation lacks.

**The other queues,** read for a burst from 1,000 hosts:

| Queue | When it is full |
|---|---|
| A job process's reports and mesh calls, a host's reports, Ray's endings | The sender waits. |
| Handshakes (256), and admitted connections (1,024) | Accepting waits, and the kernel holds 4,096 more. Only a handshake that has taken over 2 s is given up. |
| A generation's reports at the leader | It has two places for each host, and so grows with the job. Only a second fault of most hosts could fill it, after the first has ended the generation. |
| Parked mesh calls (2,048) | A peer parks one call for a mesh, and a hand-over has two meshes. The oldest would be hung up on. |
| A mesh link's messages (262,144) | They are counted for each peer, so more hosts add none. |
| Acknowledgements of commits (1) | Only one commit is outstanding. |

**Tests.** `one_order_tells_a_host_of_all_that_leave_together`, `a_burst_of_orders_ends_no_session` and `no_order_of_a_burst_is_lost`.
A simulated job on 72 hosts was tried as a test, and was stopped unfinished after three minutes.

**Cost.** A host of protocol 15 hears only of the first leaver in each order. If several leave together during a rolling upgrade, its group may compute some microbatches again.
