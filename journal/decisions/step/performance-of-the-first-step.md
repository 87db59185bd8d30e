# Performance of the first step

This was the performance page up to `ea8e7e9`, before [the step was rebuilt](streaming-step.md). [docs/reference/performance.md](performance-of-the-streaming-step.md) has the current figures.

Goodput is tokens in saved steps × (1 − share dropped) per wall-clock second.

## One machine

One core a host, every step saved on two hosts; the peers train on the same batches and cores and save nothing. The machines
are otherwise idle VMs with 32 virtual cores of an AMD Zen 3 (AVX2), a fresh one for each commit. Their speed drifts by a quarter
within minutes, so contenders take turns and ratios are taken within a round. [bench/README.md](../../../bench/README.md) has the
commands, and `bench/records/one-machine-zen3-COMMIT.jsonl` every run. `546537c` and `302c9ba` take three [waves](waves.md) in these
jobs and keep freed memory for 3 s; the earlier `da1e96c` and `f883854` took two, and kept it for 60.

| Goodput over 60 steps at `546537c`, tokens/s | trimtab | DeepSpeed-MoE | Compiled PyTorch, forced balance | Matrix-product ceiling (f32) |
|---|---|---|---|---|
| tide-8, round 1 | 189,677 | 61,330 (3.09x) | 101,552 (1.87x) | 382,587 (50%) |
| round 2 | 228,714 | 75,054 (3.05x) | 109,985 (2.08x) | 387,812 (59%) |
| round 3 | 240,572 | 66,340 (3.63x) | 103,869 (2.32x) | 375,756 (64%) |
| tide-16, **one round** | 335,508 | 75,519 (4.44x) | 146,729 (2.29x) | 749,492 (45%) |
| Assignments dropped (tide-8; tide-16) | under 0.001% | 9.0%; 12.2% | 0 | |
| Loss at step 60 | 4.01; 3.92 | 3.98; 3.92 | 4.22; 4.21 | |
| Peak memory a host | 255–278 MB | 1,594–1,686 MB | 1,300–1,357 MB | |
| First step after | 1.6–1.9 s, saved | 10–18 s, 93 s cold | 14–18 s, 36 s cold | |

**An earlier race on tide-8 was closer, and trimtab has not become faster since.** At `302c9ba` it ran at 203,000–260,000 and DeepSpeed at
70,000–83,000: 3.71x, 2.71x and **2.45x, a miss**. The peers then neither clipped gradients nor decayed the learning rate, as the job asks and they
now do; how much of DeepSpeed's slowing is that, and how much drift, was not measured. Three rounds of tide-16 at `da1e96c`, against those older peers,
gave at worst 3.93x, 2.19x and 43%.

In longer runs trimtab's held-out loss is level with DeepSpeed's: 0.13% ± 0.27 above it, over eight seeds of a smaller job
([balance](../balance/measurements.md#held-out-loss)). With sigmoid gates it was 1% above.

| Target | Worst run (tide-8; tide-16) | |
|---|---|---|
| 2.5x DeepSpeed-MoE | 3.05x; 4.44x | met; `302c9ba` **missed** it in one round of three |
| 1.5x forced-balance PyTorch | 1.87x; 2.29x | met |
| 40% of the ceiling | 50%; 45% | met |
| Saving costs at most 5% | 2.7% ± 1.1% (standard error) over 16 pairs, at `f883854` | met in the mean; single pairs cost from −2.5% to 17.5% |
| Barriers take at most 10% of a step | 17%; 15% | **missed** in every run above: the best was 14% |
| 300 MB a host | 265 MB; 278 MB | met; `da1e96c` **missed** it on tide-16, with 310–322 MB |
| A saved step within 3 s | 1.8 s; 1.9 s | met; one of the pairs, with all 32 cores busy, took 3.02 s |
| One host with 8 threads reaches 85% of 8 hosts | 93%, at `82a6bed` (the other rounds: 113% and 114%) | met |

Here saving and threads were timed on tide-8 alone, in runs of 14 steps. In a pair, trimtab and a build that writes nothing run at
the same moment on 8 cores each, and swap cores for the next. They share a disk, and the race to a loss below had the other 16
cores during the first 11 pairs. Against the baseline commit, `546537c` ran tide-8 **1.47 to 1.79 times** as fast in three rounds
of 14 steps, in under half its memory. Before waves and integer products, `982dc71` reached at worst 2.31x, 1.36x and 42% on tide-8.

| A step in ms at `546537c`, mean over hosts | Experts | Dense | Routing | Steering | Exchange | Waiting | Saving |
|---|---|---|---|---|---|---|---|
| tide-8, round 1 | 635 | 442 | 22 | 0.6 | 43 | 231 | 3 |
| tide-8, round 3 | 511 | 361 | 18 | 0.5 | 37 | 154 | 2 |
| tide-16 | 724 | 505 | 46 | 1.2 | 49 | 229 | 4 |

Waiting is not imbalance: no host's load passed 1.03x the mean. It is the cores' jitter from one phase to the next
([journal/decisions/arithmetic/speed.md](../arithmetic/speed.md)). "Saving" is what the step itself spends; hashing, copying and writing overlap
the next one. Every record has this breakdown under `seconds`, and `TRIMTAB_TRACE=FILE` writes a timeline for Perfetto.

| tide-8, 20 steps: two rounds at `da1e96c`, one at `f883854` | 1 wave | 2 | 3 | 4 |
|---|---|---|---|---|
| Thousand tokens/s | 242, 186, 189 | 223, 184, 205 | 260, 229, 203 | 234, 214, 276 |
| Waiting, share of a step | 18–25% | 16–22% | 12–18% | 8–14% |
| Peak memory a host | 241 MB | 271 MB | 279 MB | 293 MB |

| Tokens/s at `f883854`, **one run** of 4 steps | trimtab | Baseline | DeepSpeed-MoE | Forced-balance PyTorch | Ceiling |
|---|---|---|---|---|---|
| tide-128, on the 32 cores | 518,034 (296 MB a host) | 376,555 | not measured | not measured | 1,257,324 |
| Hidden 256, 4 layers, top-4, 512 positions; 8 cores | 12,080 (1.7 GB) | not measured | 6,054 (3.7 GB) | 7,947 (3.2 GB) | 20,104 |

The larger model's contenders ran at the same time, on 8 cores each. DeepSpeed's router had not settled and dropped 34%, so that
ratio flatters trimtab. On tide-128 the peers fit in memory only as 32 ranks, and that run was stopped after 210 s with no result.

**What balance buys** (`bench/time_to_loss.py`, tide-8 at `f883854`, one run each, side by side): `steer` reached a held-out loss
of 2.956 after 254 s, and `sign` with no spill and no drops after 276 s. Their busiest hosts peaked at 1.03x and 3.84x.

**On an idle Zen 5** at `302c9ba` (`one-machine-zen5-302c9ba.jsonl`), tide-16 ran at 675,000–706,000 tokens/s in three runs of 14 steps. Saving cost
2.4–3.7% in four pairs. **One host with 16 threads reached only 73–78% of 16 hosts.** The larger model ran 1.06 times as fast as the
baseline, in one run of 4 steps. The peers were not timed there, and no Intel processor at all. `one-machine-zen5-busy.jsonl` has single runs on a busy Zen 5, from
before waves and integer products.

## On separate machines

**Every run in this section is older than [districts](zones.md).** No machine time was left to repeat them; see
[below](#since-those-runs) for what could be measured instead.

One-core VMs on shared hardware, whose network runs on that same core. They differ twofold in speed, and from one
moment to the next. Each row is **one run**; the records in `bench/records/machines` at `4a595146` name the commits. Every host has
32,768 tokens a step, and every step is saved on two machines.

| Machines | Experts | Steps | Step, median (slowest 1%) | Tokens/s a host, at the median | Arithmetic | Moving bytes | Idle | Dropped | Busiest host, worst step |
|---|---|---|---|---|---|---|---|---|---|
| 8 | 32 | 30 | 0.82 s (1.07) | 39,800 | 0.43 s | 0.07 s | 0.32 s | 0.000% | 1.21x |
| 32 | 128 | 30 | 0.99 s (1.35) | 33,200 | 0.40 s | 0.09 s | 0.48 s | 0.000% | 1.25x |
| **128** | 512 | 160 | **1.79 s** (3.67) | 18,300 | 0.48 s | 0.12 s | 1.15 s | 0.015% | 1.25x |
| 128, `count_lag = 2` | 512 | 160 | 1.66 s (3.46) | 19,700 | 0.50 s | 0.12 s | 1.04 s | 0.032% | 1.25x |
| 128, rows in `int8` | 512 | 40 | 1.58 s (2.59) | 20,700 | 0.50 s | 0.07 s | 1.04 s | 0.050% | 1.25x |
| **872**, one lost on the way | 512 | 31 | **5.86 s** (12.2, the loss) | 5,600 | 0.45 s | 0.18 s | 5.27 s | 0.092% | 1.25x |
| 871 | 3,484 | 10 | 5.06 s (8.11) | 6,500 | 0.87 s | 0.22 s | 4.07 s | 0.25% | 1.25x |
| 1,000 | | | **not measured** | | | | | | |
| *Earlier builds, on other machines* | | | | | | | | | |
| 126, the baseline | 512 | 20 | 2.73 s | 12,000 | 0.77 s | 0.03 s | 1.87 s | 0.19% | 1.08x |
| 128, direct, one wave | 512 | 160 | 2.45 s (3.30) | 13,400 | 0.50 s | 0.14 s | 1.80 s | 0.023% | 1.12x |
| 299, one wave | 512 | 50 | 2.39 s (4.29) | 13,700 | 0.48 s | 0.15 s | 1.73 s | 0.079% | 1.25x |
| 296, one wave | 1,184 | 12 | 2.52 s (2.88) | 13,000 | 0.58 s | 0.18 s | 1.75 s | 0.15% | 1.25x |

The upper rows are one build, in two waves, with two hops from 128 machines up, on a 22 MB sample of the text. Those up to 128
were taken while other machines were starting. "Idle" includes the time that the machine's tunnel takes. The short runs cover
only the first steps, which drop most. 1.25x is the ceiling at which fast machines are held on purpose.

**At 872 machines a host has 32% of the goodput that it has at 128, against an aim of 70%** (5,400 tokens/s against 17,100, over
whole runs). The job as a whole goes 2.2 times as fast, on 6.8 times the machines. A host's own work hardly grows; it is idle for
nine tenths of a step, and steps without a fault range from 2.6 to 9.7 s. The cause was not traced. With 3,484 experts,
routing also grows, from 0.07 to 0.42 s. **The aim was 100 steps on 1,000 machines:** the machine time that could be had ran out
at 872 machines and 31 steps.

| Machines in the job | Leading server | Standby | An etcd member |
|---|---|---|---|
| 128, of 232 | 2% of a core, 48 MB | 0.4%, 21 MB | 2–3%, 52 MB |
| 871 and 872 | 4%, 119 MB, 2,500 open files | 0.4%, 21 MB | 2–3%, 60 MB |

The leading server is also the coordinator.

**tide-128 against its floor**, which is the bare exchange plus the median machine's step when alone. The aim is 1.3 times.

| Floor | Bytes a host (the step sends 101 MB) | Exchange + arithmetic | The step over it |
|---|---|---|---|
| Two hops, as the step goes; the same hour | 125 MB | 1.69 + 0.32 s | 0.89 |
| Direct; the same hour | 70 MB | 1.47 + 0.32 s | 1.00 |
| Direct; the lowest ever measured, on earlier machines | 59 MB | 0.86 + 0.29 s | 1.55 |

So the aim is met against the floor of that hour, but **loosely**: that floor carried unshrunk rows, only 43 of its 128 machines were among the
job's, and it waits for held-up machines just as a step does. A floor that a step can beat is no true bound. Against the lowest
floor the aim is missed. See [the journal](real-machines.md).

### Faults

On 128 machines, with an earlier build, in one run whose 160 digests all equal the clean run's. The records do not hold the
faults' times, so the gaps were matched to them by their order.

| Fault | From one saved step to the next |
|---|---|
| A machine destroyed | 7.7 s |
| A machine loses power | 4.9 s |
| 16 machines cut off | 9.8 s, on the other 111 |
| They come back | 13.1 s |
| The leading server frozen | 4.5 s, and then 8.8 s |
| One machine shares its core with a busy loop | steps take 2.60 s, against 2.57 before and 2.41 after |

On 16 machines with etcd on three more, 900 steps came through power losses (of a host, of each server, and of every
machine at once), two-way and one-way partitions, 15–35 ms of delay with 2% loss, and a destroyed machine. Their digests
equal those of one host using AVX2 in place of AVX-512, and at step 748, where it was stopped, that of one host on a Zen 3.

On 290 machines, three that were destroyed one after another cost 9.8, 8.9 and 9.4 s from one saved step to the next, and a
frozen leader 4.5 s and then 8.7 s. An earlier build took 31 s, and over 37 s, because a loss gave nearly every host new peers
([journal](real-machines.md)).

On 872 machines a destroyed one cost **13.3 s** from one saved step to the next, where 30 s are promised. No other generation failed, and the
first step was saved 5.6 s after submission. The digests at 290 and 872 were not compared with a clean run's.

### Since those runs

A large job's rows now stay within districts of a few dozen hosts. tide-128, before and after, three rounds in turn on an idle Zen 3
(`bench/records/zones.jsonl`):

| | Before | After | Gain, worst and best round |
|---|---|---|---|
| Bytes that a host sends in a step | 101 MB | 67 MB | |
| A step on emulated machines (`bench/emulate.py` at `a3b4286`) that stall at random | 3.80–4.03 s | 3.00–3.25 s | 1.20–1.27x |
| The same, with no stalls and fast links | 2.15–2.35 s | 2.03–2.08 s | 1.04–1.14x |
| 128 processes on loopback, tokens/s | 515,000–653,000 | 631,000–702,000 | 0.97–1.36x, within the machine's drift |

On 128 processes, all 160 steps dropped 0.026%, with the busiest host at 1.03x in the worst step.
One emulated host at half speed cost 43% in steps 3 and 4, 12% in steps 5 to 8, and nothing that could be seen after (one run each).

**Not measured:** any of this on 128 real machines or more. On four, forced into districts of two, it was 1.35–1.4 times *slower*.

### Many hosts on one machine

The 512-expert job gives the same digests on 128 and on 1,000 processes. On 32 idle cores a step takes 6.2–8.0 s and 8.2–9.7 s: **1.20 to 1.33 times
in three pairs of runs, against an aim of 2**. On 16 cores of a busy machine it is 1.45 to 1.55 times. Above 256 hosts on one machine, rows go through a few hubs and
sums through heads; without those the 16 cores took 2.1 times ([journal](crowding.md); `bench/records/crowding.jsonl`).

With 512 hosts on 22 one-core machines, 80–160 ms added to each round trip slowed a step from 15.9 to 18.3 s, and changed no digest from one host's.
Nor did it with `count_lag = 2`, but there no slowing showed (27.4 and 25.5 s, four steps each), and a step sent 36 GB in place of 8 (`bench/records/machines/delay.jsonl`).

### What would break first at 10,000

Not measured; this is read from the curve above.

1. **The waiting**, which has already broken at 872. Rows now stay within districts, but 16 rounds of steering and the dense sum
   still need every host, and the slowest of more machines is slower. A job has at most 64 districts, and few if its experts are many.
2. **Routing**, if experts grow with the hosts: every token is scored against every expert. In proportion, 40,000 would take 5 s a step.
3. **What grows with the hosts in one place.** Heartbeats no longer do. But the leader holds about three open files a host, sends every host the list of all (10,000² entries an
   generation) and chooses their partners in quadratic time, and rank 0 writes a record and a manifest with a line for every host. At 872 the
   leader and etcd were still nearly idle.

`bench/time_to_loss.py`, `bench/records/one-machine-zen5-busy.jsonl`, `bench/records/one-machine-zen5-302c9ba.jsonl`, `bench/records/crowding.jsonl`, `bench/records/zones.jsonl` and `bench/records/machines/delay.jsonl` have since been deleted. Commit `4a595146` still has them.
