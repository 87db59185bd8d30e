# LM1 and RP7. A step that takes two passes was never saved while each pass lost a host

**Found by** two independent testers and a reviewer of the design, all models.

**How it showed.** A job with Muon lost one host of 14 in each pass of its first step. Every pass went on, yet after six no step was saved, and the first had been finished three times. A single loss in the second pass cost the whole first, and the record hid that.

**Cause.** Every generation began at attempt 0, since only that pass's result said which scales the next should have. But a host keeps the share of only one attempt, so each pass displaced the other's.

**Fix.** When an attempt ends with other scales, the hosts gather all chunks' shifts, and each keeps them until the step is committed (`lots/retries.rs`). A later generation takes the longest history that any host has, applies it to the chunks that it now owns, and begins at that attempt.
This holds for every kind of plan. Signs of wrong arithmetic discard the history with the rest. The shares and lots of an attempt, or of a wrong guess at the capacity, are freed before the next pass begins.

We did not keep the shares of both attempts, which would have doubled their memory, and a loss would still have voided part of the first.

**Tests.** `a_step_of_several_attempts_goes_on_from_its_newest`, in `crates/train/tests/step/replay.rs`, and the two tests of churn in `crates/chaos/tests/progress.rs`.

**Cost.** One all-gather of a few bytes for each chunk whenever a step is redone.

**The record.** `recomputed_microbatches` now adds up all passes of the step. Hosts also tell each other the newest step that any has begun, so a step that begins again is counted whatever ended its generation.
It was 0 if the step before was unsaved too, or if a notice had ended the pass. The test is `every_step_that_is_computed_again_counts_its_microbatches`, which was an expected failure.
