# CA3, CA7. On Slurm, a host did not return to the machine with its disk

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** With `--srun-arg=--nodelist`, all hosts restarted on one machine with empty disks, and the pool said that data was lost. Where a node's name was not its host name, no host restarted.

**Cause.** The user's arguments came after the pin and overruled it, and the host then recorded its new machine unasked. The pin was the short host name, which Slurm need not know.

**Fix.** The pin comes last, and is the name that Slurm itself gave the node. A bound host exits on any other machine, whatever has put it there.

**Test.** `a_users_list_of_nodes_takes_no_host_from_its_disk` and `a_host_that_is_placed_away_from_its_disk_exits_and_stays_bound`. The node of every test of Slurm now has another name than its machine.

**Cost.** A host whose machine was renamed must have its file in `control/live` corrected. So must one that last ran in an earlier release on a node with another name.
