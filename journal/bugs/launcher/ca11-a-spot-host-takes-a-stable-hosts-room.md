# CA11. On Slurm, a waiting spot host took a restarting stable host's machine

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** After two kills, 30 s apart, the pool had no majority.

**Cause.** The spot hosts were older in Slurm's queue, and only unbound stable hosts left a machine to its own host.

**Fix.** Spot hosts leave it too.

**Test.** `a_spot_host_that_waits_in_the_queue_leaves_a_restarted_host_its_room`.

**Cost.** No spot host starts on a machine whose stable host stays away, until that is forgotten. With `--shared-disks` no host has a machine, so only Slurm's priorities decide.
