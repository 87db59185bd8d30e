# N82: an attempt that its client had given up undid a later pause

**How it showed.** In seed 5024 of `audit/orders.py --faults disks`, on `c72f7d4`, a job ran again a second after a confirmed `pause`, with no later request. A `resume` had been sent earlier to a standby whose packets were being dropped.
Its client had given up, repeated it and then paused the job. The first attempt reached the leader once the link had healed.

A case in `audit/known_issues/`, which the tests below have replaced, did the same on purpose. It showed the bug in its one run on each of `19cd5b3`, `8b6c3d9`, `a73c25c` and `468202e`, and in one of three runs on `4fcd48e`.

**Cause.** An order carried nothing by which a leader could tell that it was stale. The leader dropped a request only if it saw the connection's end before it had begun the change, which is a race.

**Fix.** Each attempt carries a sequencer, as in Chubby: the leader's term, and a number that rises within it. The client gets it before it sends the attempt, so whatever is sent after that attempt was given up has a later one.
The leader remembers the newest for each job's state, job file, host and user, and refuses an older one under the lock under which the order would take effect. It refuses every sequencer of another term.
Nothing is stored, so a store that goes back cannot mislead it. For a client that sends none, the first server adds one. [The API](../../../docs/reference/api.md#late-attempts) has the rules for clients.
Another user's order counts only against an attempt that is over a second old. If it overtakes an administrator's, other users' orders on that thing get 503 until the administrator has repeated it, or for 10 s, so nobody can starve a `cancel`.
Submitting, renaming or deleting a job counts as an order on each job that a name comes to mean by it.

A job's version would not have served as the condition. An order that changes nothing does not raise it, a store that went back can use it again, and hosts and users have none.

**What remains.** A server cannot tell how long a request without a sequencer was on its way to it, so such a client is protected only from the moment that a server has read it ([N343](n343-no-sequencer.md)).
An attempt can also undo another user's order within a second of getting its sequencer. The two are then concurrent, and refusing one would fail orders without a fault.

**Tests.** `an_attempt_that_the_program_has_given_up_undoes_no_later_order` holds up the program's first attempt at six orders, and delivers each after a later order, and again to a new leader that has lost its store.
`every_server_keeps_a_plain_clients_request_that_was_held_up_from_undoing_its_later_one` does so without sequencers, through the leader and each standby.
`concurrent_orders_of_different_users_on_one_job_all_succeed` guards against too strict a rule.

**Cost.** One more round trip for each attempt of the program, and for each order that a standby forwards for another client. It reads no store. The API has a new route, a new header and the status 412.
Clients and servers of the earlier version work with these, without the protection. A client without sequencers can get 503 when two of its own orders on one job race, and when an order with a body is overtaken.

**Attack.** Somebody else tried five orders over plain HTTP through a frozen and a cut-off standby, both versions of the program against a frozen standby, a frozen leader and a cut link, stale forks, restores and readmissions,
forged sequencers, a new term, servers of both versions together, twelve clients at once and `fuzz/api.sh`, and found [N340](n340-a-name-that-moves.md), [N341](n341-a-starved-cancel.md), [N342](n342-refused-jobs-are-remembered.md) and N343.

**A gap in its tests.** With the standby's own sequencer switched off, which brings back the case that first showed the bug, all those tests passed.
`a_plain_clients_request_that_is_held_up_between_a_standby_and_the_leader_undoes_no_later_one` now holds a request there, and fails then.
