# N323: a late removal took the files of a step that the next leader had adopted

**How it showed.** In the simulator a leader gave up an uncommitted step, and the network held up its removal of the files. The store went back, and the next leader adopted the step. The removal then arrived, and the job stalled for good with `data was lost`.

**Cause.** [K1's fix](../saving/k1-late-removal.md) fenced removals off before an import and in each repair pass. A new leader adopts steps before its first pass, and so may a job's coordinator when a host returns.

**Fix.** The first listing in each session of a host fences too.

**Test.** `a_removal_that_the_network_holds_up_does_not_take_a_step_that_the_next_leader_adopts`.

**Cost.** That listing waits for the removal of a file that is under way.

**Attacked.** Its test fails without the fix. Somebody else has read the fix and found no way round it, but has scripted no further history.
