# K11: a processor that computes wrongly can get a wrong step saved

**This is open** for what neither [checksums](../../decisions/arithmetic/checked-products.md) nor [second runs](e11-e12-e13-unchecked-arithmetic.md) reach. One unit of work in 64 is computed on another host, so a single such error is nearly always saved. [The integrity page](../../../docs/operations/integrity.md#what-is-not-caught) lists what escapes.

No check can close it, since two hosts may share an error. Computing every unit twice would narrow it, at half the goodput, so sampling stays the default.

**Test.** `one_wrong_result_of_a_processor_changes_no_saved_step` flips the signs of one unit's result on one host of four, and finds other digests than one host's. It is marked `should_panic`.
