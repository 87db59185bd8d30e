# SN1. A job on two machines kept its narrow link in a pool of two racks

**Found by** an independent tester of the fixes to blame, a model.

**How it showed.** A step took 75 s in place of 1.5 s, beside two idle hosts.

**Cause.** The test of the link wanted an idle host in a third rack, since a link within a rack may be wider than any between two.

**Fix.** Without such a host, an idle host from each rack times both ends, and the better result of each end counts. If only one rack has idle hosts, only the end in that rack can be blamed.
From there, a narrow link of the other machine cannot be told from a narrow link between the racks.

**Test.** `it_does_so_in_a_pool_of_two_racks` in `crates/chaos/tests/narrow_links.rs`.

**Cost.** Such a test makes four transfers in place of two.
