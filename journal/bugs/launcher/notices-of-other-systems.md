# Six ways in which other systems' notices were missed

**How they showed.** By reading those systems' sources and manuals. Only Slurm and Ray have been run since.

| System | What it does | Fix |
|---|---|---|
| Kubernetes | A node's shutdown gives pods only the kubelet's `shutdownGracePeriod`, which is 15 s on GKE's spot nodes. With 25 s, a host handed in its microbatches at 20. | Spot pods plan for 15 s, and the guide names the setting. |
| Kubernetes | It killed a server after 5 s, while a leader may need 20. | Servers get 25 s. |
| Kubernetes | A full disk evicts pods without grace, and first those that use more than they requested. | A spot pod requests its disk, and has `--disk-mib`. It gets no limit, since passing one is an eviction too. The data cache is not counted. |
| AWS, Azure | They only announce the end. After an agent's SIGTERM, `Restart=always` returned the host to the doomed machine. | The unit has `Restart=on-failure`, and the guide says `systemctl stop`. |
| Ray | It marks a preempted node as draining, and lets its tasks run on. | Each task asks once a second, and closes its host's input. The call is private, though Ray's own libraries use it, so its absence counts as no drain. |
| Slurm | With cgroups it signals only a step's first process. | The guide says to `exec` in a batch script. |

Since a host without a leader now waits for all of its notice, `cluster down` no longer stops hosts with one. It cancels Ray's tasks, which then kill their hosts, and sends Slurm's SIGINT first.
On one machine `cluster down` also kills hosts directly, so no test sees this. The driver was run by hand instead, and at first its host lived on: that Ray had been started with `&`, so its workers ignored SIGINT
and with it the cancellation. The task now installs Python's handler.

**Tests.** `a_host_takes_the_draining_of_its_ray_node_for_a_notice`, and `test_a_leader_has_time_to_stop_and_a_spot_pod_fits_its_nodes_shutdown_and_disk`.

**Cost.** Ray's head answers one small request a second for each host. A spot pod no longer fits a node with under 64 GiB of disk, unless `diskGib` is lowered.
