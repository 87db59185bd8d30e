# NT2: during a rolling upgrade, an ample notice discarded unsaved steps

**How it showed.** An independent tester of notices, a model, gave notice to a spot host's stable partner while the hosts ran `1e2aad9c`. The hand-over took 3.6 s, and yet the job lost 25 finished steps.

**Cause.** The fix of BK8 judges a pace by the bytes that receivers report. Earlier hosts report none, so the host seemed to be behind.

**Fix.** While the pool has such a host, a copy counts as sent from its beginning.

**Test.** `the_silence_of_an_earlier_release_does_not_put_a_host_behind` in `transfers.rs`.

**Cost.** During an upgrade, a hand-over that is too slow is noticed later, so BK8 can still happen then.
