# What the simulator's storms found

**Found by** `steps_are_saved_in_any_storm_and_no_more_runs_again_than_the_leavers_had` in `crates/chaos/tests/progress.rs`, whose author, a model, also wrote the fixes that it tests.
Its lines may have 8 layers on 36 hosts, the least memory, or passes of 1,000 s. Kills, bursts of notices, pauses of the server and starved connections strike them less than a pass apart.

We wanted 2,000 fresh seeds, and ran about 900 on two early forms of the test. Seeds do not replay on later builds. No digest was wrong.

| Seeds | What happened | What we did |
|---|---|---|
| 1 of 513 | A pass was complete, and no step followed in 140 s. | Open; see below. |
| 1 of 513 traced, and probably 2 more | Three hosts had 170 s of notice, and lost their sums. | Open; see below. |
| 2 of 382 | A loss in a pass's first seconds made the step begin again, as the manual says, and its record counted all microbatches. | The test now allows that while no more than those in flight have begun. |
| 1 of 513 | So did a pause of the server just as a step began. | Nothing. The test still fails such a seed. |
| About 12 of 513 | They had a starved connection. In the three that we traced, a host was set aside for it, which cost its sums. | The test now counts one such host as lost. |
| 1 of 382 | A tight line ran 133 microbatches again, where 128 were allowed. | Not traced. |

## Open: a complete pass waits for a sample on a link that has failed

**How it showed.** A pass that had outlived its generation ended while three connections were starved. Some samples never arrived, and all hosts went idle. The leader should end that as a deadlock after a minute, but in this seed each pause of the server began its count again.

**Probable cause,** from the trace and the code. Once a pass is complete, `OpenLot::broken_links` is empty, since quicker hosts close their links. So nobody is put out for a link that fails then, and a host that awaits a sample on it waits for good.

**Proposed fix,** not tried. In `Pass::end`, a host whose pass is complete leaves out the peers whose links have been broken for 2 s. Only samples can still be due from them, and those may be lost.

## Open: a notice is used up although the pass shows that it will not end in time

**How it showed.** A new leader had adopted a generation in mid-step, and probably took the rest of that step for a whole one. It kept the leavers in the next step until their notices ended.

**Proposed fix,** not tried. `is_time_to_hand_in` should take the longer of the usual step and `WindDown::pass_time`.

## Open: generations end at once while a host with a notice stays

In one seed three generations in a row ended within 0.3 s each, and no work was lost. We suspect that `may_wind_down` reads a stall whose culprit has already left.
