# E13. Wrong multiplications that cancelled passed a product's checksum

**Found by** a reader of the project's records, a model.

**How it showed.** In a test, a multiplier that was too high in one lane and as much too low in the next gave a wrong product, which passed.

**Cause.** All sums of a product had the same weight in its one checksum.

**Fix.** A second checksum gives each row and column an odd weight of 15 bits, which changes from span to span (`weighted_sums.rs`). No bit of any job changes.
The factors are added up anew for each product. Sums that were stored with them would have cost less time, but would have raised the memory that running jobs need.

**Tests.** `wrong_multiplications_that_cancel_are_caught` was an expected failure. `errors_of_one_lane_that_cancel_between_rows_columns_or_spans_are_caught` is new, and weights for the lanes alone would fail it.

**Cost.** The kernel multiplies each vector of sums once more, and both factors are read once more.
Dev builds from before and after ran the jobs of `bench/step_cost.py` at once on one core of a busy AMD EPYC, with equal digests. In two rounds, steps took 3% longer at tide's widths, and 12% and 5% longer at ocean's.
That includes the fixes of E12 and SN2.

**Later.** The weighted checksum [took the place of the plain one](../../decisions/arithmetic/one-checksum-and-long-spans.md), with a total for each piece of a product.

**What remains.** The two checksums have since become [one for each piece](../../decisions/arithmetic/one-checksum-and-long-spans.md). It is modulo 2^32. Opposite errors in bit *b* of two sums still pass with a chance of about 2^(*b* - 31).
