# The step: bugs

| Ids | What went wrong |
|---|---|
| [G2](g2-lull-without-a-microbatch.md) | A job with a gradient log deadlocked when a slow group of hosts got no microbatch. |
| [N70](n70-the-disk-estimate-after-a-loss.md) | The disk estimate after the loss of a host took all shares to be equal. |
| [N242](n242-estimate-of-an-own-models-bytes.md) | The plan left out the finer sums of a user's own model. |
| [Samples that waited](samples-that-waited-for-an-idle-thread.md) | Hosts that trade no tokens stood still until their neighbours were idle enough to check their samples. |
| [UP8](up8-a-bound-counted-twice.md) | A model with a shared expert gave other bits on two hosts. |
| [RN12, RN13](rn12-rn13-skips-were-not-counted.md) | Skipped updates advanced AdamW, and could last 33 steps. |
| [SP1](sp1-an-evaluation-ran-ahead.md) | A pipeline passed its memory limit while it evaluated. |
| [SP9](sp9-samples-carried-their-weights.md) | A job with `checks.one_in = 1` passed its memory limit. |
| [E42](e42-a-deep-pipeline-serves-late.md) | **Open.** A deep pipeline's last experts serve more than 30 s after a loss. |
| [A head without a lull](a-head-without-a-lull.md) | A pipeline's save waited for the whole next step. |
| [A visit listed before its gradient](a-visit-listed-before-its-gradient.md) | A loss cost the whole step if the experts had kept no rows of a microbatch in flight. |
| [RP6, LM2](rp6-lm2-two-notices-stop-all-hosts.md) | Two notices at once stopped all hosts until they had run out. |
| [RP4](rp4-a-notice-to-a-host-that-the-pass-needs.md) | A notice to rank 0, or to an only replica, threw away a step that fitted it. |
| [RP5](rp5-a-dead-pass-takes-the-order.md) | A host that had returned from a failed link ignored later hand-ins. |
| [LM1, RP7](lm1-rp7-a-step-of-two-passes-never-ends.md) | A step that takes two passes was never saved while each pass lost a host. |
| [Credits](credits-that-wait-for-each-other.md) | Gradient credits could deadlock a pass on whole layers. |
| [A second standstill](a-probe-that-waited-for-a-second-standstill.md) | The probes for a dead link began 3 s late if some hosts had stirred. |
| [LM4, LM4B, RP1, RP1b, RP2](lm4-rp1-rp2-memory-that-no-plan-had.md) | A job passed its memory limit with no fault. |
| [Probation](probation-turned-survival-off.md) | One host on probation made every loss cost the step. |
| [MA4](ma4-a-suspicion-cost-more-than-a-kill.md) | A pause of the only server discarded the step. |
| [RP8, LM5](rp8-lm5-another-kind-of-plan.md) | One loss cost the step if the remaining hosts got another kind of plan. |
| [TG1 to TG4](tg1-to-tg4-a-needed-host-and-a-second-event.md) | A needed host's notice cost the step if another host went too. |
| [MA3](ma3-neighbours-held-whole-layers.md) | Twelve neighbouring machines were all the replicas of two layers. |
| [TK1](tk1-a-skipped-step-kept-its-shares.md) | With tight memory and `save.every` above 1, whole layers deadlocked. |
| [TK2](tk2-a-stripe-that-counted-twice.md) | A wrong step was saved, in which a leaver's stripe counted twice. |
| [Storms](what-the-storms-found.md) | A complete pass can wait for a sample on a failed link, and a notice can be used up in vain (open). |
