# N82: an attempt that its client had given up undid a later pause

**How it showed.** In seed 5024 of `audit/orders.py --faults disks`, on `c72f7d4`, a job ran again a second after a confirmed `pause`, with no later request. A `resume` had been sent earlier to a standby whose packets were being dropped.
Its client had given up, repeated it and then paused the job. The first attempt reached the leader once the link had healed.

The case `N82` in `audit/known_issues/` does the same on purpose. It showed the bug in its one run on each of `19cd5b3`, `8b6c3d9`, `a73c25c` and `468202e`, and in one of three runs on `4fcd48e`, where it took several turns.

**Cause.** An order carries nothing by which a leader could tell that it is stale. The leader drops a request only if it sees the connection's end before it has begun the change, which is a race. Why that race is lost more often than on `4fcd48e` is not known.

**What is left to try.** A standby could reset its connection when its client leaves, so that the unsent bytes are dropped. Or an order could carry the number of the revision that was the newest when it was sent,
and be refused if the job has changed since. **This is open, and neither has been tried.**
