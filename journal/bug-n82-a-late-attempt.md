# N82: an attempt that its client had given up undid a later pause

**How it showed.** In seed 5024 of `audit/orders.py --faults disks`, on `c72f7d4`, a job ran again a second after a confirmed `pause`, with no later request. A `resume` had been sent earlier to a standby whose packets were being dropped.
Its client had given up, repeated it and then paused the job. The first attempt reached the leader once the link had healed.

The case `N82` in `audit/known_issues/` does the same on purpose. It showed the bug in its one run on each of `19cd5b3`, `8b6c3d9` and `a73c25c`, and in neither of two runs on `4fcd48e`.

**Cause.** An order carries nothing by which a leader could tell that it is stale. Why `4fcd48e` did not act on it has not been confirmed.
