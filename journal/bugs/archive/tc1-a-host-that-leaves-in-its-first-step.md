# TC1: a host that left in its first step was no contributor

**How it showed.** An independent tester, a model, had a spot host join a job on whole layers, err for 0.1 s, and hand in its sums. The step was saved with a wrong digest. The host was later quarantined in another job, and the spoiled one had no mark (4 of 4).

**Cause.** Rank 0 added the members of its own generation to the contributors. Finished work outlives its generation, and the one that the leaver was in had saved nothing.

**Fix.** The swap that fences the old generation also notes which of the new one's hosts the saved manifest lacks (`newcomers.rs`). Rank 0 of any later generation gets those, each with its count of findings when it joined. A saved step or a finding, which discards the unsaved work, empties the list. A successor trains before it has a generation, and its finished work may stay on the other hosts, so the leader adds the hosts of one that it has dropped.

**Options.** The authors of each share, lot and kept result would be exact, but work passes through heirs and third generations in several ways, and a way that is forgotten fails silently. The leader's memory would lose the list with a change of leader, which a pass outlives. The submission reaches the disks, but each new version costs a round of writes before the generation can begin.

**Test.** `a_host_that_is_lost_in_its_first_step_is_a_contributor`, in the first step of a job and in a later one, with and without a change of leader, and `a_host_that_is_lost_before_its_hand_over_is_confirmed_is_a_contributor`.

**Cost.** An id for each newcomer in the job's record until the next saved step, and a field of protocol 17. A further swap is needed only if the grant changes during planning. A host counts even if none of its work was kept.

**Open.** The list is not on the hosts' disks, so a store that is lost within that same step forgets it while the pass goes on. Only the leader's memory has a dropped successor, so its death in that moment forgets those hosts too. The next attempt should make such a generation drop the unsaved work. The expected failure is `a_host_that_is_lost_in_its_first_step_together_with_the_store_is_a_contributor`.
