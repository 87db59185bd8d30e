# Starting, restarting and stopping processes

**Problem.** `run` must leave nothing behind even after SIGKILL, `cluster up` must outlive its command, a person may restart a process from
`cluster.json` while the supervisor tries the same, and any number of client commands may want one stopped cluster at once. Tests do all of these side
by side on one machine.

| Question | Considered | Chosen, and why |
|---|---|---|
| Who supervises? | The command itself, with a daemon only for `up` | Always a process of its own, with a lifetime. A client that started a stopped cluster may end before the others that share it; and when `run` is killed, someone is left to stop what was started by hand. |
| Who is alive? | Pid files; asking the server | A POSIX lock for each part. It cannot go stale, it settles the race between a person and the supervisor, and it works over NFS. |
| Which ports? | Bind port 0 and close it; a loopback address for each cluster | The supervisor holds each port bound but not listening. Nobody else is given it while its process is dead, and URLs stay on 127.0.0.1. |
| How to stop? | SIGTERM, and wait | SIGKILL. Every process must survive a power cut anyway, so each stop exercises recovery, and frozen processes need no special case. |
| Slurm | One job of N tasks | One job for each host. A pool is elastic, so it should start with what room there is, and one host's end should not be every host's. |
| Ray | `ray job submit` for each host | One driver, and a task for each host; the other is a Python process for each host on the submitting machine. |

These were settled by argument; none was built both ways.

Measured on a 32-core machine at a load of 150–220, with the quick start's job:

| | Seconds |
|---|---|
| `run` to its first saved step, 4 hosts | 0.6–0.7 |
| The same, 32 hosts | 1.7–1.9 |
| `status` on a stopped cluster of 4 hosts, start and stop included | 0.15 |
| `queue` on a stopped cluster with etcd | 1.7 |
| `cluster down`, 8 processes | 0.04 |

**A wrong guess.** I took any live absentee as a sign that the cluster was still coming up. A server with a bad certificate then took 60 s to
report, because the hosts that waited for it were alive. Now only the processes that are in the way count.
