# SV4: hosts with a notice handed over nothing while a drained host still had old copies

**How it showed.** An independent tester of saving, a model, found it. One holder of a finished job was drained, and the two that then had its files exited after their notices. Once the drained host was switched off, the job was lost. No fault was needed.

**Cause.** The hand-over took every host without a notice for one that stays. It also made only one copy of a last copy.

**Fix.** It counts only hosts that are neither draining nor under notice. A draining host takes a copy only if no other host is left. What is left of the notice gives those files all their copies.
Its inventories also fence off earlier removals, so the repairer cannot take a surplus copy on which a release has counted.

**Test.** `the_old_copies_on_a_drained_host_keep_nobody_from_handing_over` in `crates/chaos/tests/departures.rs`. The fence comes from reading, and has no test of its own.

**Cost.** Partners that leave together send twice as much, if they have the time.
