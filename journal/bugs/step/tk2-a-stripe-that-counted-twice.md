# TK2. A wrong step was saved, in which one stripe of a leaver counted twice and another not at all

**Found by** an independent tester of the core, a model, by reading and then on real processes.

**How it showed.** A host with a notice sent its four stripes. Its link to one heir failed between the stripe and the receipt, that heir left too and passed the stripe on, and the leaver sent it again to another host. Then a second heir was lost. The job ended with other digests than a quiet run, and no check noticed.

**Cause.** A stripe said how many there were, but not which it was, so stripes 0, 1, 3 and 3 passed for all four. The lists of units travel with the first stripe alone, and were complete.

**Fix.** A stripe has its place. A generation counts one share of each place, and none unless it has every place. A copy too many no longer costs the leaver's work either.

**Test.** `a_stripe_that_exists_twice_counts_once_and_stands_in_for_no_other` in `crates/train/tests/step/replay.rs` doubles each stripe in turn, with and without the loss of another, and compares the digest.

**Cost.** The messages of a step change, which needs protocol 18. A job on whole layers that ran on protocol 17 through such a sequence may have a wrong step, which only a second run shows.
