# CP1, TA5, TA6. Hosts left with their last copies if no receiver was connected in that instant

**Found by** two independent testers, which were models, on real processes.

**How it showed.** Two partners got a notice of 25 s while the third host restarted. Both exited with 0 after 0.1 s, and the job went with their disks. The same happened when the staying hosts stood still, when the server's network came back and a leaver called first, and under a leader that was cut off with the leavers. With spot hosts in the pool, those stood in for the absent stable ones.

**Cause.** Only hosts with a session counted as receivers. Without any, no file was at risk, so every leaver was done, and a step could be committed on leavers alone.

**Fix.** `state/receivers.rs` counts the hosts that are away too. A leaver stays until its notice ends while it has a file that only one of those could make safe. No step is committed on leavers meanwhile, if that host went in the last 30 s. [The decision](../../decisions/saving/letting-a-host-go.md) has the options.

**Tests.** `crates/chaos/tests/releases.rs`, and `a_release_while_no_receiver_is_connected_is_caught`.

**Cost.** The last hosts of a pool that is stopped one host at a time take their whole notice, and so do those of a pool that is stopped at once with an empty stable host. They give up unsaved steps if another host has gone just before.
