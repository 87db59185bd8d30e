# N171: after a change of leader, `serving_seconds` leaves out the time that the change took

**Open.**

**How it shows.** In the simulator a frozen leader stopped a job for 4.6 s, and one that was cut off from its hosts for 11.6 s. `serving_seconds` was 0.3 and 0.8. A recovery's `seconds`, which comes from the steps' own records, includes that time.

**Cause.** `handover::load` dates every job's interruption from the beginning of the new term.

**Not fixed.** The last saved step is the only earlier time that a new leader knows, and with `save.every` it can be minutes before the fault. Hosts would have to say in their first message when they last worked.

**Test.** `the_time_without_experts_includes_the_time_to_replace_the_leader` in `chaos/tests/liveness.rs` is expected to fail.
