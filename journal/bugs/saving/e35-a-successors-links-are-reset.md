# E35: hand-overs had not been tried with reset links, and one was given up during an overdue step

**How it showed.** The project's records said that the fix for a successor's lost report, `fa7537ae`, had not been audited.
`links_between_hosts_that_are_reset_at_any_message_cost_one_restart_at_most` in `crates/chaos/tests/hand_over.rs` now resets the links of each role at each message. It found no fault.

**Another fault.** The fix of BK8 moved the simulator's timing, and `a_join_discards_nothing_of_a_step_that_is_overdue` then failed. The job's own hosts did not get ready while a slow part of the step ran. After 15 s the leader took them for stuck, and restarted the job.

**Fix.** That limit does not apply to the job's own hosts while its step is overdue. The test is unchanged.

**Cost.** The newcomers stay reserved for as long as the step takes.
