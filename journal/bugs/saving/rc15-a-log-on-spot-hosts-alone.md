# RC15. A job's log stayed on spot hosts alone

**Found by** an independent tester, a model, on real processes.

**How it showed.** The stable disks were full for a second, so two spot hosts took a log, and the stable copies were removed. It later went with the store and the spot hosts.

**Cause.** Logs counted their holders, and did not ask the rule for enough copies.

**Fix.** Writing, reviewing and draining all ask that rule. Older versions stay on the stable hosts until one of those has the new one.

**Test.** `a_log_that_only_spot_hosts_could_take_gets_a_stable_copy_later`.

**Cost.** None.
