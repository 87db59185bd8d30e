# TE1, TE6, TC5. Holes that remained after the fixes of CP1 and CP9

**Found by** independent testers, which were models, on real processes.

| | How it showed | Cause | Fix |
|---|---|---|---|
| TE1, TE12 | The only receiver that could take the files got nothing, since its listings took 0.9 s. | CP9's fix cut it off once a full or unreachable one had answered. This was a regression. | The receivers that have answered must have room. Later inventories wait for every stable host once, and for all while copies fail. |
| TE6 | Both copies of a shard were damaged in different chunks, and a leaver exited before they were pieced together. | A damaged copy kept nobody. | Such a leaver stays until repair has done that, or its notice ends. |
| TC5 | A host that came back empty was ready while its partner stood still. | Readiness waited only for the queue, which has no file whose holder is away. | A job is also in repair while a file has no holder and some host went in the last 30 s. |

**Tests.** `a_receiver_that_is_slow_to_list_is_used_if_the_quick_one_is_full`, the next one in `releases.rs`, and `a_host_that_returns_empty_is_not_ready_while_its_partner_stands_still`.

**Cost.** A stable host that cannot be called delays a hand-over's second inventory, though not its first copies.

**TE6 took a second fix.** The first held in the simulator and not on real processes, where an `export` had marked the leaver's copy alone. A marked copy kept nobody while the other looked intact, so nobody reread that. Now a leaver's damaged copy makes the staying ones unconfirmed. The test has both scenes, and the tester's case holds.
