# N1195: a server forwarded requests to the address in a lease that nobody renewed

**How it showed.** An independent tester of [N1160](n1160-two-servers-with-one-id.md) copied a cluster's folder, and sent `delete` to the copy in the first 4 s of its start. The job was deleted in the original.
The same happened when a pool moved to another port and a second pool took the first. The fix of N1160 had caused that for a server's own old lease, before it was released. By reading, `70367e4` has it for the lease of another server.

**Cause.** A standby forwarded requests, with their tokens, to the address in any lease that had yet to lapse on its own clock.

**Fix.** It forwards only once it has seen the lease change, which proves that the holder runs and uses this store.

**Test.** `a_server_forwards_nothing_to_the_holder_of_a_lease_that_is_not_renewed`.

**Cost.** A server that has just started, or has just been deposed, answers 503 until the leader's next renewal, for about half a second.
