# RP4 and RP4b. A notice to rank 0, or to an only replica, threw away a step that fitted it

**Found by** an independent tester of the step, a model.

**How it showed.** Rank 0 got a notice of 600 s in a first step of 4 s, and the step was computed again. So was one whose head lost its only replica 0.3 s into a notice of 9 s. Some orders to hand in also reached the pass after the one that they were meant for.

**Cause.** The leader ordered a hand-in whenever it was not sure that the step would be saved in time. That is harmless only if the pass outlives the leaver, which only the steward knows, since the cuts move. The order named no step.

**Fix.** The order names the step, and says whether that may still end in time. If the pass could not outlive the leavers, the steward ignores the order in that case, so the step has the whole notice. Otherwise it ends the pass at once, so the notice costs no more than a kill.
A step may end in time if it has never been timed, or if three quarters of what seems to be left of it fit.

**Tests.** In `crates/chaos/tests/progress.rs`, `a_host_that_the_pass_needs_stays_for_a_step_that_fits_its_notice` and `it_goes_at_once_if_the_step_cannot_fit_and_the_record_counts_that_step`.

**Cost.** A job's first step may use up such a host's whole notice in vain. A step that does not fit is still lost, as with the host's death.

**What remained.** The step was also lost if another host left or died meanwhile. [That is fixed too](tg1-to-tg4-a-needed-host-and-a-second-event.md).
