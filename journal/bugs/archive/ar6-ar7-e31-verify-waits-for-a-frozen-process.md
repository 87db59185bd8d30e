# AR6, AR7, E31: `verify` waited for a frozen host or recomputation

**How it showed.** An independent tester of the archive, a model, stopped a host during a `verify`, and in another the process that recomputed. Neither was answered in 75 s. An audit had twice seen no answer on an overloaded machine.

**Cause.** Each file of a silent host took a whole timeout, and nothing watched the process.

**Fix.** Calls to a host end once the leader has lost it, and the host is named once. A recomputation is killed after 30 s without a heartbeat, and the next host is asked. We did not establish which of the two the audit had met.

**Test.** `a_host_that_goes_silent_during_a_verify_is_not_asked_for_each_file` and `a_recomputation_whose_process_is_frozen_is_given_up`.

**Cost.** None.
