# N847: after `control/` was lost, hosts started on other machines

**How it showed.** An independent tester of the operator's tools followed the program's advice for a lost `control/`, on Slurm with `--host-disks`. The hosts were placed on other nodes with empty disks, and stayed bound to those.
`export` said `data was lost`, although every file was whole.

**Cause.** A host's presence file is the only record of its machine, and a missing one meant that it may run anywhere.

**Fix.** If a cluster has run and its presence files are gone, a start is refused until each host has one again. The message says how to find a host's machine and write it down, or release the host.

**Test.** `hosts_whose_machines_are_no_longer_known_are_not_placed_anywhere`. The tester's script now ends at that refusal, and the test goes on from there.

**Cost.** The operator must look for the disks.
