# N841: a start without `--on` took the hosts from their machines

**How it showed.** An independent tester of the operator's tools started a Slurm pool with `--host-disks` again, and left out `--on slurm`. All hosts started on the login node with empty folders, and the pool said `data was lost`.
A start with the right flags then asked Slurm for the login node. The files were whole, but nothing said any more which machine had which.

**Cause.** The folder remembers `--host-disks` and not `--on`. A local host overwrote its presence file, which is the only record of its machine.

**Fix.** A start with local hosts is refused if a host has its disk on another machine. A local pool whose machine was renamed still starts, as long as the host's folder is there.
A presence file is also synced now, since an empty one means that its host is released.

**Test.** `a_start_that_leaves_out_the_backend_does_not_take_hosts_from_their_machines`.

**Cost.** One sync when a process starts. To bring such a pool to one machine, its presence files must be deleted.
