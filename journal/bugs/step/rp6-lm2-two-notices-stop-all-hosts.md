# RP6, RP6b, LM2, LM2B and MA3. Two notices at once stopped all hosts

**Found by** three independent testers, which were models: one of the step, one of the limits, and one on 128 machines.

**How it showed.** Two spot hosts on whole layers got SIGTERM together, and both handed in their sums within a second. The next generation came only when the notices had run out. With a notice of 280 s the leader took the wait for a deadlock, and threw the finished pass away.
The same happened if one leaver was a spare that had come within the step, or if a layer lost all its replicas.

**Cause.** The leader inferred each hand-in from some host's report of a closed link. A host reports only its first fault, and all saw the same leaver close first, so the second was never named. A spare has no link to close.
Until the next roll call nobody was out, so the host before a leaver in the ring of the cross-check waited for room for its samples, and that stopped the pass.

**Fix.**

- The steward decides who hands in, and tells the pass in the same stream of requests that ends with its last word. So no host can be left wound up in a pass that the others have completed.
- A leaver's closed link is no fault. Each host puts the leaver out as soon as that link has ended, so the pass never waits for the leader.
- Each leaver reports for itself, by naming itself as closed. So does a host with a notice that has nothing of the step. The steward reports a pass that has ended.
- A leaver replaces an heir that gives no receipt, and an heir that leaves passes its stripes on. The first form lacked the latter, and the test of bursts showed that under other draws.

We chose no new report, since a closed link already makes a generation one that no new leader adopts, and an earlier leader reads it rightly. With hosts of an earlier release the generation ends at the steward's first closed link, which may cost the other leavers' sums but waits for nothing.

**Tests.** In `crates/chaos/tests/progress.rs`, `hosts_that_get_notices_together_go_at_once_and_cost_only_what_they_hold`, `a_spare_that_came_within_the_step_holds_up_no_leaver_when_it_leaves_too`, and the two tests of churn. In `crates/train/tests/step/replay.rs`, `an_heir_that_leaves_passes_its_stripe_on`.

**Cost.** Protocol 17. The steward sends one more small message to each host for each burst of notices.
