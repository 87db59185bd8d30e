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

## Planning a generation

`cargo run --release --example planning` times each part. These are the milliseconds of the worst of three runs, in a development build on one busy core. Every result has the same hash before and after.

| | 128 hosts | 1,000 | 4,000 |
|---|---|---|---|
| Eight copysets, with 99% spot hosts | 9, then 2 | 158, then 53 | 4,109, then 49 |
| Groups and owners | 13, then 16 | 137, then 83 | 1,794, then 328 |
| Each host's chunks, for its last rank | 0.9, then 0.1 | 16, then 0.1 | 310, then 0.6 |
| On a host, once: every group's holders | 0.3 | 2.4 | 13 |
| On a host, in each step: the schedule | 0.1 | 0.8 | 4.4 |

Partners and owners now come from sets that are sorted by load. A host's share still grows with the job, but is too small to be worth a message.

A profile of the leader found two costs that we had not suspected. Its file client swept all idle connections for nearly each one that it kept, which took 9% of its time. And the scheduler, which
looks at every host, ran 10 ms after every change, which took 23% while hosts registered. The sweep now runs once a second, and the scheduler's pause grows with the pool.

**All this did not lower the leader's total.** With `seconds=30 step=10` it used 1.19 cores before and 1.23 after, in one run each. With 128 and 1,000 hosts it now uses 0.17 and 0.50.
Registering 128, 1,000 and 4,000 hosts takes it 0.4, 1.5 and 7.7 s of processor time.

## Probes that found their own load

In `bench/pool/many_hosts.py`, with 128 hosts on an overloaded machine, three generations in a quarter of an hour were ended for dead links that worked again seconds later. A step that had not been timed counted as
overdue after 15 s, so all pairs of hosts opened connections in the middle of its work, and some did not answer in time. A step is now probed only once no host makes progress,
and a host makes 128 probes in a round and not 1,024. The next run, with steps of 46 s, two losses and two joins, set no host aside and had equal digests. It kept 109% of the clean goodput by the clock and 67% by processor time,
but other work on the machine made its clean steps vary from 20 to 55 s, so neither figure counts.

With 1,000 hosts we had guessed 80 MB each. The planner's own microbatches took over 125 MB, which filled the machine, so the script now asks for smaller ones. Three seeds then kept 90 to 94%.

## What is left

- **A repair pass looks at every file,** but hosts send only their changes, and its own work was about 4% of the leader's time.
- **Every stable host gets each revision of the register, which names every stable host.** With 4,000 of those, that would be over 100 MB for each generation. A bounded number of voters would end it. But witnesses and
  the detection of restored disks rely on every host having each revision, so that needs the simulator's full set of seeds first.
- **Rank 0 gets a report from every host in each step,** and the step's record names them all.
