# C17: `fork --hosts 1` in the folder of a `run` waited for ever

**How it showed.** The fork stalled with "it needs 2 hosts", and nobody can start more in that folder.

**The cause.** The command started as many hosts as the fork trains on, although its copies need `save.copies`.

**The fix.** It starts the greater of the two. The fork keeps the copies that its parent had.

**Test.** `a_fork_on_one_host_in_the_folder_of_a_run_has_a_host_for_its_second_copy`.

**The cost.** The host that trains gets its share of the cores and the memory, and not all of them.
