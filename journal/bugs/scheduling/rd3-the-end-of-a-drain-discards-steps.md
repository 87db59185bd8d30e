# RD3: `drain --undo` of a second rack's host discarded all unsaved steps

**How it showed.** An independent tester of the fixes to saving, a model, found it. The job lost 63 finished steps.

**Cause.** Only a host that was new to the pool let the generation save first. One that was taken back counted as a rack that returns from a fault.

**Fix.** The end of a drain counts as joining.

**Test.** `nor_does_the_end_of_a_drain_of_a_racks_only_host` in `crates/chaos/tests/planned_changes.rs`.

**Cost.** One more step is saved in one rack.
