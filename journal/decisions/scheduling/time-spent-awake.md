# Timeouts count time spent awake

**The problem.** A virtual machine is paused for seconds now and then. Under pauses of up to 7 s, 13 of 226 end-to-end tests failed, and the cliff was at 4 s.
Every process woke with its timers overdue. The leader dropped its hosts, the hosts dropped their leader, a standby took the lease, and calls for files failed.
The leader, now without hosts, could not clear the lapse of its lease, and ended its term. The mesh and the job's process already counted their own ticks, and were not affected.

## Options

| Option | Outcome |
|---|---|
| Stop the tests' clock during a pause, with a preloaded library | Eight fragile tests failed 1 of 24 runs instead of 8. Refused, since users' machines pause too. |
| Longer timeouts | Not built. It only moves the cliff, and every real fault then costs more. |
| One clock for each process, kept by a ticking task | Not built. The simulator's processes share a thread, so it would have to be passed to every connection and client. |
| A grace period if a timeout fires late | Not built. A pause that ends just before the deadline makes no timer late. |
| **Each wait ticks for itself** ([`awake.rs`](../../../crates/net/src/awake.rs)) | Chosen. It needs no shared state and only `tokio::time`, and it replaces `tokio::time::timeout` by an import. |

A tick is an eighth of the limit, between 0.1 and 1 s. A gap counts as two ticks at most. If it counted as none, a process that runs only in short bursts would wait for a dead peer for ever.

## What uses it, and what must not

It times connections, handshakes, probes, calls for files and disks, listings, witnesses, the store's retries, a standby's wait for the lease, the client, and the launcher's waits.

Real time stays wherever another process may act meanwhile: the leader's own `Tenure`, the three seconds for which it counts a host as its follower, and notices.
So a leader that has stood still for 4 s still has a lapse. It clears that as before, from the store and a majority's disks, which now works because it still has its hosts. A request waits up to 1 s for that before it gets 503.
A standby and a host can only become later in leaving a leader, which is the safe side.

Two further ways to blame a host needed their own fixes:

- **Losses.** If the leader alone stands still, its hosts really leave it. It counted those losses against them, so after a few standstills stable hosts were set aside, and steps were saved without them (ST5).
  A host's first loss just after a standstill of 3 s is now not counted.
- **Slow parts.** A host that was writing when the pause struck reported a call of 7 s, and its idle neighbours did not. The time for which a process was stopped is now taken off its disk's and its processor's. It still counts as a stopped process, if the others were not stopped.

## Results

In the simulator, a pause of everything for 4.5 s used to cost the term or the generation. Pauses of 2 to 30 s now cost neither, with 48 seeds, of which the test keeps 16.

Twelve of the fragile end-to-end tests ran twice each on four crowded cores, stopped for 40% of the time and for up to 7 s at once. Both programs got the same seeds for the pauses.
The later runs also have tests that repeat a request after a 503, and that wait while a job advances.

| Failures | Before | After |
|---|---|---|
| Every pause stops all processes | 6 of 24 | 1 of 24 |
| Half of the pauses stop a random half | 6 of 24 | 3 of 24 |
| The same, on a random part of the whole suite | 13 of 226, in an earlier study | 2 of 196 |
| ST5, on real processes | Lost a step, in one run | Held, in one run |

**The one that still fails when everything is paused** is `spot_hosts_have_no_vote_and_let_either_of_two_stable_hosts_go_on`. One of two voters is dead, and either can confirm a revision alone.
The leader cannot tell a pause of the whole pool from its own, during which the absent voter may have followed another server, whose lease an old store would hide. So it waits for that voter. Trusting the store there would break the fault model.

## What failed, and what it costs

- The first `timeout` was an async function around another. Each held a copy of the work, and the compiler gave up on the depth of the fork's handler. The work is now boxed.
- A simulated leader that stood still six times for 3.6 to 5 s set no host aside even before the change, in 16 runs. So that test was dropped for one of the state alone.
- A wait wakes up to eight times, or once a second. A process that was stopped notices a dead peer up to one limit after it wakes, and not at once. One that keeps stopping is slower to take over a lease.
- Calls to the metadata store keep their real timeouts. They blame nobody, and are repeated.
- A pause of only some processes is a real fault to the others. Tests that demand a run without any recovery still fail under such pauses, and were not weakened.

**Tests.** `standstills.rs` of the simulator and of the end-to-end tests, `hosts_that_leave_a_server_which_stands_still_are_not_set_aside`, and `a_disk_is_not_slow_for_the_time_that_its_process_stood_still`.
