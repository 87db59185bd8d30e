# SV12: a host's notice ran out while it waited behind another host's hand-over

**How it showed.** An independent tester of saving, a model, found it. Two hosts with 1 MB and a notice of 10 s waited behind two with 300 MB, and their job was lost.

**Cause.** The pool ran one hand-over at a time.

**Fix.** Each leaving host has its own queue, and new inventories are taken while copies are under way.

**Test.** `a_short_notice_does_not_wait_behind_a_long_hand_over` in `crates/chaos/tests/departures.rs`.

**Cost.** Hand-overs share the links.
