# N621, N622: one dead machine kept a pool from starting

**How it showed.** An independent tester of the clients and connectors started a stopped pool on Slurm, one of whose machines was dead. After ten minutes `cluster up` stopped every healthy process,
even though the missing host had been forgotten, and a client command on the stopped pool took ten minutes too (N621). A local host whose disk was not mounted had the same effect.
On Ray, hosts stayed down when two nodes had one machine's name (N622).

**Cause.** `up` stopped a new cluster if anything was missing. It could not tell a host that waits in a queue from one whose machine is down, and nothing released a host from its machine.
`cluster.json` was also not written until every host had been placed. Ray's driver sent all of a machine's hosts to the first node of that name, which had no room for them.

**Fix.**
- Once a server answers, `up` stops nothing. It warns if most hosts are there and the others have joined before, and otherwise fails and leaves the pool running.
- The wait ends when Slurm or Ray says that the machines of all missing hosts are down. `cluster.json` lists the hosts that have been placed.
- `drain --forget --dir` releases the host from its machine, and the supervisor queues it anew. Only that order does so. A host that the leader does not list is not enough, since a lost store lists none.
- A host on Ray may go to any node of its machine.

**Tests.** `a_host_that_cannot_start_leaves_the_others_running`, `a_pool_on_slurm_starts_without_a_machine_that_is_gone`, `a_pool_on_ray_starts_without_a_machine_that_is_gone` and `hosts_return_to_a_machine_that_has_two_ray_nodes`.

**Cost.** `up` can exit with 0 while some hosts are down. Its `hosts` field then has the number that are ready. A start without a machine takes about 5 s longer, and a host that was forgotten through the API must be forgotten again with `--dir`.
