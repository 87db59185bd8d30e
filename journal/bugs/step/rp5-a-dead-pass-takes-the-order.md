# RP5. A host that had returned from a failed link ignored later hand-ins

**Found by** an independent tester of the step, a model.

**How it showed.** A host was left out for a failed link, and came back by a hand-over. Some steps later another host got a notice, and its hand-in never ended. It cost 26 microbatches, against 3 to 5.

**Cause.** The returner kept its old pass, which only a stop or a recovery cleared. Orders to hand in went to that pass in place of the running one, so the host gave no receipt as an heir.

**Fix.** A newcomer drops any pass as it prepares, which also frees its memory. The order goes to both the earlier pass and the running one, and heirs learn of leavers from their steward.

**Test.** `a_host_that_has_returned_from_a_failed_link_takes_part_in_later_hand_ins`, in `crates/chaos/tests/progress.rs`.

**Cost.** None.
