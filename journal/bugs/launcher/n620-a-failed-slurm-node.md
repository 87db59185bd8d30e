# N620: on Slurm, a host whose machine failed was never started again

**How it showed.** An independent tester of the clients and connectors killed a node's `slurmd` and hosts. The node returned, but no host did, and the job stayed stalled.

**Cause.** `srun` exits with 0 after a node failure, and the supervisor took that status to mean that the process had finished its work.

**Fix.** No process of a cluster ever finishes, so that kind of ending is gone. Whatever ends is started again on every backend, unless `--no-restart` is given.

**Test.** `hosts_on_slurm_return_with_their_failed_node`.

**Cost.** None.
