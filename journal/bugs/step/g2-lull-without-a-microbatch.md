# G2: a job with a gradient log deadlocked when a slow group of hosts got no microbatch

**How it showed.** Two of 16 hosts had fewer threads. The job saved step 1, and then stayed at `step 2 is overdue`, with no host computing.

**Cause.** A step's output goes to the saver in the next step's lull. Where tokens need the links, only a microbatch's backward pass gave that
lull, and the slow group had none. Its next update then waited for the saver to release the very chunks that were held back from it.

**Fix.** Every step gives the lull before its update, if it has not given it earlier.

**Test.** `a_group_that_gets_no_microbatch_has_a_lull_too` fails without the fix. The case that first showed it holds on real processes.

**Cost.** None.
