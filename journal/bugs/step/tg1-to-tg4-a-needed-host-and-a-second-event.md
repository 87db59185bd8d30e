# TG1 to TG4. A needed host's notice cost the step if another host went too

**Found by** an independent tester of notices, a model, after [the fix of RP4](rp4-a-notice-to-a-host-that-the-pass-needs.md).

**How it showed.** Rank 0 or an only replica had a notice of 600 s, and left within a second of another host's notice (TG1, TG2) or death (TG3). Every microbatch ran again. In a first step that could never fit, such a host used up its whole notice in vain (TG4).

**Cause.** No new generation took a host with a notice, and any hand-in or loss ends the generation. The leader judged all leavers by the earliest deadline, and the steward let all go or none. A step that had never been timed was always thought to fit.

**Fix.**

- A host with a notice [stays](../../../crates/coordinator/src/state/jobs/stayers.rs) in later generations until it has handed in, the step is saved or given up, or its notice ends. It takes the place of a newcomer, so the job never has more hosts than before.
- Each host is judged by its own deadline. If the pass cannot outlive all leavers, those go that cannot wait, and the others stay.
- A first step is timed by the pace of its progress, once the generation has seen at least half of that.

We did not have the steward tell the leader whom it needs. That changes with every loss, and a host that stays in vain costs only one more generation.

**Tests.** `it_stays_although_another_host_goes_meanwhile` and `the_pace_of_a_first_step_shows_that_it_cannot_fit` in `crates/chaos/tests/progress.rs`.

**Cost.** A host that has handed in waits for the end of the pass, or of its notice, while a needed one stays. A line that is still filling seems slow, so a first step may be given up that would have fitted, but only early in it.

**What remains.** A step that does not fit a needed host's notice is lost, as with that host's death. A new leader that cannot adopt the generation does not know who was in the step, and keeps nobody.
