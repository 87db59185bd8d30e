# OR16. Forgetting a spot host lowered `--expect-hosts`

**Found by** an independent tester of orders, a model.

**How it showed.** A server with an empty store took the pool for new with two of its three stable hosts.

**Cause.** Every forgotten host was subtracted from that number, though spot hosts are not part of it.

**Fix.** Forgotten spot hosts are remembered apart, only so that the order can be repeated.

**Test.** `a_forgotten_spot_host_is_not_one_of_those_that_were_expected`.

**Cost.** None.
