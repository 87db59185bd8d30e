# N1122, N1123: a fork waited for hosts that could not come, and forks that were made at once shared a name

**How they showed.** A developer found both by reading, and they were reproduced with the program.

- **N1122.** `fork --set save.copies=16` in a pool of two hosts kept waiting. So did `fork --hosts 2` in the folder of a `trimtab run --hosts 1`, where no host can join.
- **N1123.** Of four forks that were made at once, two were named `small-fork1` and two `small-fork2`, so no command found them by name.

**Cause.** A fork is [confirmed only with all its copies](n591-a-fork-with-more-copies.md), and a stopped folder starts only the hosts that have disks (N1122). The name was chosen among the jobs, and a fork is none until its files are made (N1123).

**Fix.** A fork that wants more copies than its parent, and than the pool has hosts, is refused before anything is written. Hosts that are down count. In the folder of a `trimtab run`, the command then adds the hosts and asks again.
The server keeps the names of the forks that are under way.

**Tests.** `a_fork_in_a_runs_folder_gets_the_hosts_for_its_copies`, `a_fork_that_wants_more_copies_than_its_parent_has_them_when_it_is_confirmed` and `forks_that_are_made_at_once_get_different_names`.

**Cost.** Such a fork gets 422 in place of 503, also while the missing hosts wait to be started for the first time. A fork that fails can leave a gap in the numbers.
