# N891: the `forget` that gave a leader its quorum could get 503

**How it showed.** The author saw `a_host_stays_forgotten_under_the_next_leader` fail once in the whole suite.

**Cause.** By reading: no revision could be written, for lack of a quorum. The repairer then found that the remaining hosts made one, and the request took its missing revision for a failure of the disks.

**Fix.** If the term has a quorum by then, the request publishes a revision once more.

**Test.** That test, which meets the race only now and then. No test forces it.

**Cost.** A `forget` on full disks makes one more attempt before it gets 503.
