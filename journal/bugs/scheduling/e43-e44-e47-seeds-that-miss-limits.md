# E43, E44 and E47: seeds that miss their limits of time

**Found by** the simulator. A review of the project's records, by a model, noted that a hang among these seeds was not excluded.

**How it showed.** With `--deliveries`, 17 of 150 seeds from 7720000 with `--spot` failed `Recovers` or `Finishes`, and so did 872091 with `--faulty-hardware`.

**Cause.** A run ended at its first missed limit, so neither its end nor its later digests were checked. Some jobs miss those limits without any fault.

**Fix.** The nemesis now goes on for up to 900 s after a limit, and the seed is played again without faults. A miss still fails, as `late`. Only the command `trimtab-chaos sim` excuses one,
if the same steps miss the limit without faults too and the faults have added at most 30 s. All 18 seeds run to their end with one host's digests. Two now meet their limits, ten are excused, and six are late.

**What failed.** The first version excused such misses in tests too, and compared with the whole run without faults. An independent review rejected it, since a stall that needs no fault would have excused itself.

**The search.** With that first version, 2,772 fresh seeds over all flags had no failure, which is short of the 10,000 that were asked for. Of 375 from the ranges at 3110000, 3120000 and 3130000, 16 were late.
In all, 31 were excused. None hung, lost a file or gave a wrong answer.

**Tests.** `a_job_that_misses_a_limit_is_run_to_its_end_and_checked` in `crates/chaos/tests/simulator.rs`, and `only_a_job_that_misses_a_limit_without_faults_gets_more_time`.

**Cost.** A late seed is played twice.

## The misses that remain (E44)

They are [L13](l13-long-steps.md), which stays open. A simulated phase takes the same time whatever its size, so another plan can make a step two or three times as long. The times are those of the first version.

| Seed | Seconds with faults, and without | Cause |
|---|---|---|
| 7720032 | 32, 12 | The experts serve after 9.5 s. Steps take 11 s on seven hosts, and 5 s on ten. |
| 7720129 | 31, 12 | The experts serve after 7.6 s. Steps take 12 s on seven hosts, and 5 s on eight. |
| 7720096 | 37 and 40, 17 | After a hand-over with no restart, steps take 18 s on seven hosts. The longer miss was not traced. |
| 7720141, 872091 | 32, 27 and 39, 25 | Two steps leave at most 5 s for a change of leader. |
| 7720061 | 179, 3 | The faults left the rival ten steps behind, and it is given 120 s. |
| 3120068 | 58, 26 | The experts serve after 3.8 s. Steps take 18 s on seven hosts, and 6 s on nine. |
| 3130044 | 56, 22 | A delay of 400 ms makes steps of 12 s take 21 s. Its host stays until that has cost a saved step, for 45 s. |
| 3130051 | 391, 250 | The job has 23 steps to go after the faults, and each takes 16 s. |
| 1500076, with phases twice as long | 51, 14 | The experts serve after 9.2 s. Five steps on seven hosts then take 46 s. |

These were late too, and were not traced: 7720101, 3110032, 3120016, 3120105, 3130012, 3130017, 3130029, 3130038, 3130058, 3130064, 3130086, 3130106, 3130115 and 3130118.

The first step after a fault is saved at once. Saving the second too would satisfy the check for jobs with `save.every`, but would shorten no outage, so it was not built.

## E47 did not repeat

[L12](l12-a-bystander-is-set-aside.md)'s scene with `save.every = 4` had waits of 31 and 56 s in two of 24 runs. In 24 runs now, the longest waits were 9 to 20 s. Which change ended them is not known.
