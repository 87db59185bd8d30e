# One rig for real faults

`22c68af` is the last commit that has both rigs. The one that went was `crates/chaos/src/real/`, with the commands `trimtab-chaos faults` and `trial`.

**The problem.** Two programs each built network namespaces, disks, certificates and command lines, cut links, and drove local clusters: one in Rust for
the nemesis, and one in Python for the audit. A new flag had to be taught to both. `./test.sh` ran only the first, so the audit could break unnoticed.

| Option | Verdict |
|---|---|
| Move the audit into Rust | Its checks are valuable because they share no code with trimtab, and only it can drop unsynced writes. |
| Rewrite the nemesis in Python | The simulator needs the nemesis in Rust, so its 38 faults would exist twice, and the seeds would mean other things. |
| **Keep `audit/`, and let the nemesis drive its machines over a pipe** | Built. The nemesis asks for six kinds of action, each as a line of JSON. |

`audit/testbed.py` now builds every namespace and makes every cut, and `audit/machine.py` has the command lines. What stays in Rust, in `crates/chaos/src/remote/`,
is what shares types with the simulator: the clients that write the history, and the testbed's view of the disks and of etcd.

**Our worry** was that Python would read the phase markers too slowly to aim kills. We ran the seven `KillIn` faults for three rounds on each rig, with a load of about 50
on 32 cores. On both, all 21 ambushes sprang, and no process that was killed at its own marker reached another one. A whole round on the new rig landed all 38 faults in 6 minutes.

## Fault tests

| Before | Now |
|---|---|
| `trimtab-chaos faults`, with `--seed`, `--rounds`, `--parallel` and `--only` | `audit/nemesis.py`, with the same options. The nemesis, the checker, the job, its data, the three layouts, the 256 MiB disks, the limits and the order of faults for each seed are the same. etcd now has TLS too. A cut sends packets to an unused hardware address instead of a blackhole route; both are silent. |
| `trimtab-chaos trial`: `recovery`, `attrition`, `goodput` and `wipe` | `audit/trials.py`, with the same four names, defaults, clients, checker and limits. Victims and delays still come from the job's seed through the simulator's generator. |
| `audit/drill.py` and `audit/drills/` | `audit/run_scenarios.py` and `audit/scenarios/` |
| The timetables `first` and `second` | The same. Their machines now have fixed neighbour tables, as those of `third` and `large` had. |
| The unit test `pace_counts_kept_tokens_within_the_span` | It went with the arithmetic that it tested, which reports figures and judges no promise. |

`./test.sh audit` is new. It runs the timetable `short` for 105 s with four small jobs, checks 18 promises, and then shows that the checker catches 22 planted lies.

**Left for later.** The nemesis's machines have tmpfs disks, as before, so that it runs without root. Its losses of power could now use the audit's loop devices.

## After the step was rebuilt

The new step replaced the keys `exchange.waves`, `zones` and `district_hosts`, and removed the choice of routes. The audit's jobs keep their sizes and seeds, and ask for the
same division with `parallelism.microbatch_tokens`, `partition_tokens` and `expert_parallel_size`. Those that may have several partitions set `capacity_scope = "batch"`, which is the
capacity that they had before, so their drops are still checked exactly. Only the short audit's `wide` uses allowances.

| Before | Now |
|---|---|
| `dropped` equals the demand beyond capacity. | The same, if the batch shares one capacity; the simulator's checker now also demands it of each expert, and both checkers demand the right reason. With allowances, records do not give each partition's demand, so the checkers bound the drops from both sides. The simulator still compares every dropped assignment with a clean run's. |
| `every_route` | `every_group_size` has the same six runs, host counts and kills, without the switches of routes that no longer exist. `every_arithmetic` lost those switches too. |
| `rows_stay_in_districts` | `rows_stay_in_groups` has the same measurement, with the five settings that correspond under the new rule for group sizes. Its first run failed because the port expected four groups without spill; the old scenario had expected one, and it does so again. |
