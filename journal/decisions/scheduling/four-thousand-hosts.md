# A leader with 4,000 hosts

**The problem.** The `crowd` example gives the real coordinator 4,000 stand-ins, of which 40 are stable, and replaces one each second. The leader used more than two cores, and
fell so far behind that it dropped healthy hosts. Its profile had mostly work that grows with the square of the hosts.

| `seconds=40 step=10` | Cores | In the busiest 10 s | Written | Hosts dropped |
|---|---|---|---|---|
| Before | 2.43 | 2.98 | 13.6 MB/s | 259 |
| After | 1.53 | 1.90 | 0.8 MB/s | 0 |
| After, with hand-overs between steps | 1.39 | 1.59 | 2.3 MB/s | 0 |

Each is one run of a development build, with the coordinator at `opt-level = 1`, on eight cores that the stand-ins share. In the first two every change restarted the job.
They saved one, one and three steps, so they show what the leader costs, and little about goodput. The example needs its cores to itself: on an overloaded machine, two runs saved no first step within 70 s.

## Getting the placement to every rank

| Option | Verdict |
|---|---|
| Encode it once, and send the same bytes to all | The leader's link still carries it once for each host. |
| Send what has changed since the last generation | A new host needs all of it, as does every host of a new job, so both ways would be needed. |
| **Ranks fetch it from each other** | Built. The leader sends it to 32 ranks, and each rank to 32 more. A rank has two other sources if its parent fails. Smaller jobs work as before. |

## The rest

- **Probes of links** covered every pair. A round now makes 1,024 for each host at most, and asks 128 others to probe a newcomer. A single dead link can be missed, and then costs a generation.
- **Repair passes** followed each other without a pause, since some host had always changed. The repairer now rests for up to 3 s. A check of each file against all hosts is gone.
- **A manifest's contributors** grew with every host ever used. It now keeps 4,096 of those that have left with nothing found against them.
- **Slurm** took one step for each host. `--hosts-per-step` lets them share one, but is not the default, because they then wait and are preempted together.

## What is left

A pass still lists every file. Choosing copysets, placing owners and finding the last rank still take time that grows with the square of the hosts, once for each generation. Every stable host gets
a revision of the register that names every stable host.
