# N5: a late commit can add a step to a paused job

**How it showed.** A leader's swap for a commit is held up. The next leader cannot adopt that step, since both holders of one of its shards are away, and pauses the job before it.
The store then goes back to just before the held swap, and the swap lands. The job is shown as paused one step further than `pause` answered. Its weights are right at either step.

**Cause.** A record never goes back, even where the register proves that its step was never shown.

**What is left to try.** A leader with a quorum could lower such a record to the manifest that the register lists. The simulator's check that no swap lowers a record would need an
equally strict replacement. **This is open, and no fix has been tried.**

**Test.** `a_commit_that_arrives_after_the_store_went_back_adds_no_step_to_a_paused_job`, which is expected to fail.
