# SV1, OR1: `drain` released hosts on which a successor then saved a step

**How it showed.** Two independent testers, both models, found it: those of saving and of orders. Newcomers were drained while the job saved its last step before a hand-over to them. `drain` said that they might be stopped, the job saved a step on them alone, and switching them off lost it.

**Cause.** Four places decided whether a host is in use, and none counted a successor's newcomers. A successor was allowed to start on leaving hosts.

**Fix.** `State::has_duty` replaces those tests, and includes successors. It is asked before a host's files are counted, and again in the event that releases it. No generation starts on a host that may have been released.
A new leader adopts no generation that writes to a draining host, since the last leader may have released that host while its order to stop was lost. That route comes from reading.

**Test.** `no_step_is_saved_on_newcomers_that_were_drained_during_their_hand_over` in `crates/chaos/tests/departures.rs`. It drains at each of 30 stages of the hand-over.

**Cost.** Such a drain waits for a second hand-over. A change of leader in the middle of a drain restarts the job that the host works for.
