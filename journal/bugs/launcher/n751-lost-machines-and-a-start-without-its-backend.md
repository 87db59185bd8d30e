# N751: with `control/live` lost, a start without `--on` took the hosts from their machines

**How it showed.** An independent tester of the fixes removed `control/live` of a Slurm pool with `--host-disks`, and started it without `--on slurm`. The hosts started on the login node with empty folders, and the pool said `data was lost`.

**Cause.** [N841's check](n841-a-start-without-its-backend.md) needs a presence file, and [N847's](n847-the-machines-of-a-pool-that-lost-control.md) applied only to a start on Slurm or Ray.

**Fix.** N847's check also covers a local start, for each host whose folder is not on this machine, unless the pool is known to have been local.

**Test.** `hosts_whose_machines_are_no_longer_known_do_not_start_here_with_empty_disks` fails without the fix.

**Cost.** A local pool with `--host-disks` that has lost all of `control/` and a host's folder needs an empty presence file for that host, as the message says.
