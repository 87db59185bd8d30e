# N1182: a server that is cut off together with its store goes on answering after that store has been replaced

[A majority](../../decisions/store/a-majority-of-hosts.md) has since closed this bug. It broke P16, P21, P22, P93 and P120.

**How it showed.** An independent tester gave three hosts the addresses of two servers. The first had the embedded store, and was cut off from all hosts, but not from the clients. The operator took it for lost, and started the second with an empty store.
That rebuilt the pool, trained from step 6 to step 48, and confirmed a cancel and a revocation. For as long as the cut lasted, the first server told the revoked token that the job was stalled at step 6.
A server that was frozen instead answered 503.

**Cause.** A leader asks its store whether it still leads. Here there are two stores, and each has a leader.

**Why no fix is possible.** Each server sees exactly what it would see in a history in which it must answer.

| Server | The history that looks alike | What is promised there |
|---|---|---|
| The new one | The old server and its store were destroyed. | The pool is rebuilt from the hosts, and goes on. |
| The old one | The hosts that it cannot reach have died. | A stalled job says what it lacks (P41, P73), and the hosts that are left go on, as for [N1](../../decisions/store/witnessed-records.md). |

The tester suggested that a leader without any host stop answering. That was not built. It would take the status away from every pool whose hosts are all down, and the old server would answer as before if one host were on its side of the cut.
Only a leader that demands more than half of the hosts for every answer is safe, and that gives up the second row.

**Test.** The case `N1182` in `audit/known_issues/faults.py` has the tester's scene, and is expected to fail.
