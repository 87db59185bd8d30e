# RD8: a repeated `drain --forget` of a spot host failed under the next leader

**How it showed.** An independent tester of the fixes to saving, a model, found it. The second attempt said that there was no such host.

**Cause.** The fix of [OR16](or16-a-forgotten-spot-host.md) kept those hosts in memory.

**Fix.** Forgetting one leaves an order that ends its drain. Revisions keep the orders of 1,024 hosts that have gone.

**What failed.** The first fix knew a repetition only with a quorum, and so brought OR16 back without one. The test of OR16 caught that.

**Test.** `a_spot_host_may_be_forgotten_again_under_the_next_leader` in `crates/chaos/tests/drained_voters.rs`.

**Cost.** None.
