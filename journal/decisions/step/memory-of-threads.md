# Admission and the memory of threads

**The problem.** A job's least memory was estimated for one thread, but each thread has its own scratch space and its own loaded expert. Hosts of eight threads accepted jobs that passed their limit twice and failed.
Hosts also read their limit only from a cgroup of version 2. With a stand-in for `srun`, two hosts with `--mem=1G` each offered 80% of the machine.

| Option | Verdict |
|---|---|
| Use fewer threads where memory is short | The old estimate would become true, but a job could run at an eighth of its speed without a word. It is used only where `verify` recomputes one step. |
| Estimate for the host with the most threads | One wide machine would keep a job off many narrow ones. Not built. |
| **Split the estimate into a shared part and one for each thread** | The leanest plan is linear in the threads, and their part does not depend on the number of hosts. The scheduler subtracts it from each host's memory, and then sizes jobs as before. |

Submission and `run --dry-run --memory-mib` call the same function, and its refusal names the number of threads that would fit.

Slurm's grant is read from its variables, since it need not make a cgroup. Ray enforces no limit on a task, and would need the amount before the node is chosen.
So the task works out its share once it is placed: that part of the node's memory which its processors are of the node's.
