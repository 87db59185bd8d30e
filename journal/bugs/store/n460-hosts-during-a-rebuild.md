# N460: `hosts` shows a drained host as idle while a lost store waits to be rebuilt

**How it showed.** The audit found it. In seed 9213 of `audit/orders.py --faults silent`, on `8b0fd56`, two drains were confirmed and the store was lost. The new leader was cut off from its hosts at first, and then one host's disk hung.
For five seconds `GET /v1/hosts` answered 200, first with no host and then with both as `idle`. An earlier `drain --undo` got 404, "there is no host h1". The drains returned with the rebuild, so nothing was lost, but those answers were stale.

**Cause.** `Leader::hosts` lists the hosts that have connected, whether or not the leader has read their register yet.

**Fix.** A plain 503 would not do, since an operator needs this list to see which hosts a rebuild waits for. Until the leader has its quorum, a connected host is therefore `unconfirmed`, as a job is in the queue,
and every row has `may_be_stale` and a reason. A list with no rows cannot say that, so it is refused with 503. So is an order for a host that the leader does not know yet, in place of 404.
`trimtab drain` waits through such lists, and `cluster up` gives the leader 5 s to get past them.

**Test.** `a_leader_that_has_heard_too_few_hosts_neither_denies_a_host_nor_shows_a_drained_one_as_idle`.

**Cost.** The API has a new state of hosts. A program of an earlier version cannot read a list that has it, and fails for that time. A mistyped host gets 503 while there is no quorum.
