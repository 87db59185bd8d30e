# SV2, SV3: a step was adopted, and a fork confirmed, with all copies on hosts that were leaving

**How it showed.** An independent tester of saving, a model, found it. Two partners had a notice when a third host crashed between a manifest and its commit, and the leader adopted that step from the partners. Likewise a fork was linked on two hosts that were handing its parent over. Both were lost when the hosts had gone.

**Cause.** The repairer counts a stable host with a notice, since it may only restart. Adoptions, forks and restores used the same count. The hand-over looked at the disks once, before the step or the fork was there.

**Fix.** `lasting::complete_copies` serves all three. It counts only hosts that still stay when the last file is written, so any later hand-over or drain sees the files. An adoption's holders have a duty until the record is written.
A drain does not count hosts with a notice either, and links and copies of logs avoid them. The repairer's count is unchanged, because every restart would otherwise copy a whole disk.

**Test.** `a_step_is_not_adopted_from_partners_that_leave_without_it` and `a_fork_outlasts_the_hosts_that_were_handing_its_parent_over` in `crates/chaos/tests/departures.rs`.

**Cost.** A fork during a notice copies files that it would have linked. If the hosts that stay are too few, a fork or a restore waits, and an uncommitted step is computed again.
