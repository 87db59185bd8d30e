# E59. Random seeds no longer caught a commit without fencing

**Found by** an auditor of the changed tests, a model.

**How it showed.** With the bug `NoFencing` planted, 300 seeds passed. Only a script caught it.

**Cause.** A new leader adopts the running generation, so the bug shows only if a write of the job's record is on its way during a takeover. No fault made that likely.

**Fix.** The fault `WriteOutlivesItsLeader` holds the leader's next write of that record, and freezes or kills the leader. Once another server has the lease, or has saved steps, the write arrives and its sender gets the answer.
`trimtab-chaos sim --late-writes` adds it to a scenario, so no other seed's draws have moved. The planted bug now breaks 14 of the first 40 seeds.

**Test.** `random_seeds_catch_a_commit_without_fencing`. `writes_that_outlive_their_leaders_change_no_step_whatever_else_fails` runs those 40 seeds without the bug.

**Cost.** Those tests' time. Real processes do not get this fault.
