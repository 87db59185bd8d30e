# E20. With two stores, a revoked token still worked

**Found by** the project's own notes, and shown by an independent tester of suspected bugs, a model.

**How it showed.** A server was cut off, and its hosts restarted and joined a second server with an empty store. That confirmed a revocation within 0.3 s, and the first server then answered the revoked token.

**Cause.** A leader counts a silent host for 3 s. A restarted host does not remember that it had a leader.

**Fix.** A leader whose store was lost, is old or is a known copy confirms its first revision only when each present stable host has been without another leader for that time. Hosts already say how long that is.

**Test.** `a_second_store_confirms_nothing_while_the_first_still_counts_a_restarted_host`.

**Cost.** Up to 3 s before the first order after a store is lost. A current copy of the store that nothing marks as one is not covered, since its leader sees just what a restarted server sees. Waiting there too would add 3 s to every start of a pool.
