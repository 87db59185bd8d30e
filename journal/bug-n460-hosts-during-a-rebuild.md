# N460: `hosts` shows a drained host as idle while a lost store waits to be rebuilt

**How it showed.** In seed 9213 of `audit/orders.py --faults silent`, on `8b0fd56`, two drains were confirmed and the store was lost. The new leader was cut off from its hosts at first, and then one host's disk hung.
For five seconds `GET /v1/hosts` answered 200, first with no host and then with both as `idle`. An earlier `drain --undo` got 404, "there is no host h1". The drains returned with the rebuild, so nothing was lost, but those answers were stale.

**Cause.** `Leader::hosts` lists the hosts that have connected, whether or not the leader has read their register yet.

**What was tried.** No fix has been tried yet. A plain 503 would not do, since an operator needs this list to see which hosts a rebuild waits for. It could give those, and mark the states that the leader cannot know yet.

**Test.** The case `N460` in `audit/known_issues/faults.py` is expected to fail. It fails on `4fcd48e` too.
