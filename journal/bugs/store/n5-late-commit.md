# N5: a late commit added a step to a paused job

**How it showed.** In the simulator a leader's swap for a commit was held up. The next leader could not adopt that step, since both holders of one of its shards were away, and paused the job before it.
The store then went back to just before the held swap, and the swap landed. The job was shown as paused one step further than `pause` had answered.

**Cause.** A record never went back, even where the register proved that its step had never been shown. No swap can be kept from landing, since a store that goes back brings every fence back with it.

**Fix.** After a loss, a leader with a quorum takes one commit back if all of these hold: the job's stop had ended that commit's generation, the newest revision lists the job at rest where it stopped, and no file shows that a host learned of the commit.
The job is not shown until then. The first form of this lost the job's history, because the repairer had cached the earlier manifest without it. The test's `verify` found that.

**Test.** `a_commit_that_arrives_after_the_store_went_back_adds_no_step_to_a_paused_job`. The simulator's check that no swap lowers a record has [one exception](../../decisions/project/tests-replaced.md) for this.

**Cost.** None in a pool whose store has not gone back.

**Attacked.** It held with a cancel, a gradient log, `save.every`, kept steps, absent holders and a second loss at ten moments, but not once the next leader had begun a generation, so [N320](n320-a-step-that-was-given-up.md) has widened the rule.
