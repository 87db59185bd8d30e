# UP5, SU9. The disks of a local pool's spot hosts were left unread or forgotten

**Found by** independent testers of upgrades and of suspected bugs, which were models.

**How it showed.** `verify --dir` of a stopped pool found one copy of two, and after the loss of one disk `export` said that data was lost. A `with trimtab.Cluster` block made the pool forget its spot hosts.

**Cause.** Only `cluster up` started spot hosts, and only as many as `--spot` said. `Cluster` always passed `--spot 0`.

**Fix.** Every start includes each spot host that has a folder, with `--storage-only` if it is not to train. `Cluster` passes `--spot` only if it is given.

**Test.** `the_disks_of_spot_hosts_are_served_however_the_pool_is_started` and `test_a_block_that_names_no_spot_hosts_keeps_those_of_the_pool`.

**Cost.** More processes start. Raising `--spot` over hosts that only serve their disks restarts the pool.

**Not covered.** With `--host-disks` on Slurm or Ray, a spot host starts on any machine and would not find its folder, so none is started for its disk.
