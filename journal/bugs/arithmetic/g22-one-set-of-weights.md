# G22. A lasting fault that cancelled in one product's checksum did so in all

**Found by** a reviewer of [the one checksum](../../decisions/arithmetic/one-checksum-and-long-spans.md), a model, by calculation.

**How it showed.** Opposite errors of 2^21 in two lanes of every sum passed in every full piece. Only the sample could find such a host.

**Cause.** All factors had the same weights.

**Fix.** There are 16 sets, and a factor's sizes choose one when it is packed. A step has products of many sizes, and such a fault must now cancel in all of them.
Weights that vary by piece would be stronger, but views would have to know their place in the whole matrix. Random ones would make two packings of the same weights differ, which the loader compares.

**Test.** `a_lasting_fault_that_cancels_in_one_product_does_not_in_those_of_other_sizes` tries every pair of lanes.

**Cost.** The tables take 34 KiB in place of 2, of which a product reads the same 2. No bit changes. It was not timed. Samples that a loss interrupts (E19) were not worked on.
