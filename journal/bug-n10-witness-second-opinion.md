# N10: after a loss of the store, a small job waited for a dead host although two witnesses had answered

**How it showed.** `trimtab-chaos sim --seed 2 --gradient-log --equal-contents`. The store went back and one of three hosts died. The job
did not go on while that host was away.

**Cause.** After a loss, one disk alone never answers for an absent holder of the manifests. The second opinion had to come from a host
that writes some of the state in every step. The third host wrote none of this small job's state, although it had the file of every commit.

**Fix.** A witness whose disk knows of the run gives the second opinion too.

**Test.** `after_a_loss_a_witness_gives_the_second_opinion_too`. The seed failed without the fix, and passes with it.

**Cost.** None.
