# OP8. At a first start, spot hosts took the stable hosts' machines

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** With `--hosts 3 --spot 12` on five nodes of one partition, `cluster up` waited for a stable host that was queued behind its own pool.

**Cause.** Hosts waited only for those that were bound to a machine, and a new pool has none.

**Fix.** Each host has a turn: bound stable hosts, other stable hosts, and then spot hosts. One goes to the backend once those of earlier turns run, or after 30 s. That holds with `--shared-disks` and on Ray too.

**Test.** `spot_hosts_are_placed_after_the_stable_ones_of_a_new_pool`.

**Cost.** While any stable host waits, a spot host is queued up to 30 s later. That was so only for bound ones. If the stable hosts wait longer, only the backend's own order decides.
