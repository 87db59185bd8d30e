# N596: `drain --forget` refused a host that had just been stopped

**How it showed.** The author saw `hosts_with_the_only_copies_of_a_restore_in_progress_are_not_drained` fail once on a busy machine. It kills two hosts and forgets them, and was told that one was still running. A script would meet the same.

**Cause.** The order came before the leader had seen the host's connection close.

**Fix.** The leader waits up to three seconds for that before it refuses.

**Test.** `a_host_can_be_forgotten_before_the_leader_has_noticed_that_it_was_stopped`.

**Cost.** Forgetting a host that does run is refused three seconds later.
