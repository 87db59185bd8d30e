# G12, G54. A clone of the store confirmed orders while the original's leader still answered

**Found by** the project's own notes, as what [E20](e20-two-stores-and-a-restarted-host.md) left open.

**How it showed.** By reading. Hosts restart, and join the leader of a current clone of the store. That confirms a revocation, while the first leader counts them for 3 s more and takes the token.

**Cause.** Only a leader that knew its store to be lost or a copy waited for those seconds.

**Fix.** Every term waits before it answers a client, unless the pool is new. The first form held up the term's first revision, as E20's fix did. That kept a new leader from adopting a running job, and failed a test of the time to recover.

**Test.** `a_term_answers_nothing_while_another_may_count_its_restarted_hosts`.

**Cost.** The first answer comes up to 3 s later when a stopped pool starts, or when a leader gives way. Jobs do not wait. After a leader's death the hosts have waited longer anyway.
