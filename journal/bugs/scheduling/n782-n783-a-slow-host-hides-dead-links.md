# N782 and N783: a slow host made dead links cost further restarts

**How it showed.** The author traced seed 1503292 with `--slow-parts --dead-links`, which saved too few steps in 30 s, and found the second bug with a script for the first.

- **N782.** Three links died. An end of the first that was reported looked slow and was left out, and the next generation waited 6 s to report another.
- **N783.** A host with a delayed link gave up for a dead one. Its peers' reports that it had closed its connection came over half a second before its own, so nobody was blamed and the next generation had the same hosts.

**Cause.** A slow host that explains the reported links spares the job a round of probes, but the leader also dropped the result of [probes that had already run](l13-long-steps.md).
And it waited only 0.5 s for further reports, whatever the first ones said.

**Fix.** If those early probes confirm the reported links, the ends of the other dead links that they found are left out too. While every report is of a closed link, and a host that closed one has not reported, the leader waits up to 2 s.

**Test.** In `a_slow_host_that_explains_one_dead_link_does_not_hide_another_from_a_job_with_long_steps` in `chaos/tests/liveness.rs`, there is one restart. Experts serve only after 15 s without the first fix, and after 21 s without the second.
In the seed, experts now serve after 10.2 s instead of 16.0 s. It still fails, since two saves then take over 20 s, which is L13.

**Short steps.** A job that saves more often than every 3 s has no early probes, so it still took the second restart, and its experts served after 16.9 s. `two_dead_links_cost_one_restart_although_an_end_of_one_looks_slow`
passed or failed with unrelated changes: the first host to give up closes its links, so the second link is reported only if it times out at almost the same moment.
The hosts that stay are now always probed, unless early probes answer first. A round with the slow host in it would have been simpler, but a lossy host would then add up to 3 s to each restart.

**Cost.** A restart waits for one round of probes among the hosts that stay, which takes 3 s if a link is dead. It may wait 1.5 s more for a report that never comes.
