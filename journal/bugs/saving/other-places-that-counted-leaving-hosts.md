# Leaving hosts: six more places seemed to count the copies on hosts that leave

**How it showed.** An analyst of the testers' reports, a model, named them from reading: the end of a drain, links, restores, a new leader's first commit, the removal of a surplus copy, and the copies of logs.

**Cause.** It is that of [SV2](sv2-sv3-confirmed-on-leaving-hosts.md).

**Fix.** The fixes of SV1 to SV4 had closed the first five. A log now counts only staying holders too, before its older versions are removed and before a drain ends. That change comes from reading, and has no test.
A restore still counts a host with a notice when it fits `save.copies` to the pool. That host may only be restarting, and the restore waits instead of keeping fewer copies for good.

**Test.** `a_drain_does_not_count_the_copies_on_hosts_that_have_a_notice`, `a_new_leader_adopts_no_generation_that_writes_to_a_draining_host` and `a_surplus_copy_stays_if_the_other_holders_get_a_notice_while_they_reread_theirs` in `crates/chaos/tests/departures.rs`. Restores are among the acts of `random_departures.rs`.

**Cost.** None.
