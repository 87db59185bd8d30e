# A leader confirmed a view that it had just found to be old

**Found by** looking for the kind of [the thawed leader's bug](a-thawed-leader-read-its-successors-revisions.md): a view is taken first and confirmed later, and what the leader learns in between must not help it pass.

**How it showed.** A leader is cut off together with its store, and the hosts serve another, which cancels a job. The first leader's lease never lapses, and it rightly refuses to answer for lack of a majority.
Then the hosts return to it during a request. It reads their later revisions, and tells the client that the job is paused.

**Cause.** The confirmation judged the term as it was at the end of the request. A later revision takes the quorum away, and the check of the majority passes without a quorum, because views refuse by themselves then.
This view had been taken before. A slower request would have passed too, once the store was rebuilt and the majority was back.

**Fix.** A term counts the losses of the store that it finds. A request during which that count has changed gets 503, and the client repeats it. The HTTP server reads the count before it calls the handler.
Requests about hosts and the authority are exempt, as they are from the majority.

| Option | Judgement |
|---|---|
| Fail the check of the majority while the quorum is gone | It misses a request that outlasts the rebuild. |
| End the term whenever it finds a loss | Every host would have to connect again, and the next term could answer before it has heard the host that knows better. |
| **Count the losses, and compare** | It costs one repeated request, and only when a store has gone back. |

Only the last was built.

**Test.** `a_view_is_not_confirmed_once_returning_hosts_have_shown_it_to_be_old` fails without the fix. The simulator has one store, so the test plays the rival's part first and gives the hosts those disks later.
It calls `Leader::confirm`. No test has this scene over HTTP.
