# N586: after a pool had shrunk, the next leader waited for the forgotten hosts

**How it showed.** An independent tester of the operator's tools found it. A pool went from eight hosts to three as docs/operations/pools.md says, with no restart. Once the standby led, every unknown job got 503 in place of 404,
and lost data was put down to a host that was away.

**Cause.** The standby still had `--expect-hosts 8`. Only the term that had forgotten the hosts subtracted them.

**Fix.** A server already remembers the newest revision that it has seen. It now also remembers which hosts have left the revisions since it started, and expects that many fewer.
A server that starts later is given the new number, and subtracts nothing.

**Test.** `a_standby_does_not_wait_for_the_hosts_that_were_forgotten_after_it_had_started`.

**Cost.** None.
