# Four scripts of the simulator failed under other draws

**How it showed.** The first form of [the note of damaged files](../saving/su4-a-scrubber-that-starts-over.md) was read at every start, whether or not it existed. Each call of a simulated disk draws a latency, so that one read shifted every later draw.
On `a82572bd`, four of 525 tests then failed, each time alike. None lost a step or had a wrong digest. We traced all four, and none has to do with the note.

| Test | Cause | Fresh seeds that fail |
|---|---|---|
| `a_job_leaves_its_slow_disks_if_they_are_most_of_its_own` waited 36 s. | A reading's `sync_s` has only the syncs of the host's process. For 20 s only the job's process was syncing on one of two slow disks, so the median stayed low and no idle disk was tested. | 1 of 144 |
| `a_tight_disk_that_was_full_for_a_moment_is_tried_again` stalled again. | The disks hold 3.8 steps. After one commit the oldest step was not removed, by our reading because a pass of repair had pinned it, and the next save was refused. | 3 of 40 |
| `only_the_lost_hosts_group_has_its_microbatches_computed_again` lacked a count. | The saver notes a count for the first step after a fault, and for any step that carries work. A second interrupted step that carries none gets 0. | 3 of 100 |
| `nor_does_one_that_outlasts_the_slowest_hosts_task` had a restart. | One simulated task may take up to 80 s, and counts as idle time, so the rule against deadlocks ended the generation after 60 s. A real task counts as computing. | Not counted |

**What we did.** The note is now read only if the listing has it, as the cursor is. That gives the four tests their earlier draws, and they pass unchanged. **It fixes none of these causes.**
So the first three now also run with a seed that shows them, as expected failures, and are among the known issues. The fourth is a flaw of the simulator, and has no test.

**What would fix them.** None of these has been tried.

- The job's vitals should carry its latest sync, and the reading should take the longer of the two.
- A save that finds no room should wait for the pins to go, and remove what they held, before it gives up its generation.
- The roll call should tell rank 0 the newest step that any survivor had begun.
- The simulator should count the time of `busy_for` as computing.

**Later.** The third is [fixed](../step/lm1-rp7-a-step-of-two-passes-never-ends.md) in that way. The fourth came back with other draws, so the time of `busy_for` now counts as progress for the rule against deadlocks.
The second's expected failure now tries many seeds, since its own had stopped showing it.
