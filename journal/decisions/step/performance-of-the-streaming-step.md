# Performance of the streaming step

This was the page on performance up to `ab8e1761`, and is kept whole for its rounds and its comparisons of commits.

Goodput is tokens in saved steps × (1 − share dropped) per wall-clock second. In every run below the checks for corruption were on, and each step was saved
on two hosts, except that a run of one host saves one copy. On one machine, reef and ocean were saved to memory and not to a disk. "Before" is commit `ea8e7e9`, which ran in turn with the current step on the same machines. These are shared
VMs whose speed drifts, so ratios are taken within a round. [bench/README.md](../../../bench/README.md) has the commands, and `bench/records/` the runs.

| Job | Parameters | Shape | Tokens a step |
|---|---|---|---|
| tide-8; tide-128 | 3.3M; 51M | hidden 64, 2 layers, 32 or 512 experts, top-2, sequences of 128 | 32,768 a host |
| reef | 143M | hidden 512, 8 layers, 64 experts, top-8, sequences of 1,024, 32,768 words | 32,768 a machine |
| ocean | 3.3B | hidden 1,024, 8 layers, 512 experts, top-2, sequences of 1,024, 32,768 words | 32,768 a machine |
| ocean-top-8 | 2.5B | hidden 896, 4 layers, 448 experts, top-8, sequences of 4,096 | 32,768 a machine |
| b1 | 1.02B | hidden 1,024, 12 layers, 64 experts, top-8, sequences of 2,048 | 16,384 |

## What the fixes cost

Every other figure on this page was measured on `4fcd48e` or earlier, before [the fixes](../../README.md) that put each commit on witnesses and made the sums of gradients finer.
`bench/run.py --steps 40` ran tide-8 on one machine of 32 cores, three times for each commit, in turn.

| Commit | Goodput, in tokens a second |
|---|---|
| `4fcd48e` | 211,269; 265,740; 212,985 |
| `8805e18` | 242,626; 236,626; 212,200 |

The machine's speed drifted by a quarter, so this shows no cost and cannot exclude one of a few percent.

A small ocean was timed in the same way, with `--job ocean --hosts 4 --threads 8 --steps 4 --set model.layers=2 --set eval.tokens=6144` and its disks in memory. Both commits gave the same digest.

| Commit | Goodput, in tokens a second |
|---|---|
| `4fcd48e` | 7,935; 7,385; 7,779 |
| `000cfc5` | 7,613; 7,625; 7,828 |

The median is 2% lower, which is within the runs' spread. Separate machines and slow disks have not been timed again.

The later fixes were timed with `bench/run.py --steps 30`, in the same way. No cost shows, and the runs of each commit differ by more than a tenth.

| Commit | Goodput, in tokens a second |
|---|---|
| `27ee6b4` | 273,621; 226,863; 256,475 |
| `2e95123` | 266,831; 275,195; 241,509 |

The last fixes were timed likewise. The medians are equal, and so are the digests. One run of `f95ed55` was a sixth slower than its median.

| Commit | Goodput, in tokens a second |
|---|---|
| `70367e4` | 287,252; 251,478; 261,070 |
| `f95ed55` | 261,745; 280,295; 216,634 |

Each bug's entry in the journal gives its own cost.

## Ocean

ocean's experts fit on no one machine, so every token travels. These runs are on 16 shared VMs of 8 cores, with every step saved on two of them. `92679a7` and `e16754d` took turns
([records](../../../bench/records/machines/ocean-92679a7.jsonl)), while 130 other machines of ours ran nearby.

| ocean-16 | Round 1 | Round 2 | Round 3 | Target |
|---|---|---|---|---|
| Seconds a step | 19.3 | 21.7 | 21.1 | |
| The same for `e16754d`, which dropped 2.7% | 42.2 | 38.5 | 41.6 | |
| Goodput, tokens/s | 27,200 | 24,100 | 24,800 | |
| Against `e16754d` | 2.25x | 1.82x | 2.03x | 1.8x in the worst round: met, narrowly. The aim of 2.5x is **missed**. |
| Seconds for which the cores were busy, with the kernel and the network's tunnel | 12.9 | 13.2 | 13.4 | |
| Seconds a step with nothing saved | 17.7 | 18.3 | not run | |
| So saving costs | 9% | **19%** | | 10%: **missed** in one round |

The rounds time steps 3 to 8, `e16754d`'s steps 2 to 4, and steps 3 to 5 with nothing saved. Nothing was dropped, and the busiest host had at most 1.01 times the mean load.
A bare all-to-all of the same 2.4 GB took 8.5 s on an earlier set of such machines. Of round 1's step, 8.6 s are matrix arithmetic and attention, 1.6 s other tasks, 3.6 s the kernel and 5.6 s waiting.
[The journal](hiding-the-exchange.md) says what was tried against the rest.

**Runs of one build drift by a tenth, which is more than the margin.** Three [earlier rounds](../../../bench/records/machines/ocean.jsonl), of `a3b4286` on other machines, took 18.8, 21.0 and 20.8 s. They gave 1.92x, 2.78x and **1.74x**, and saving cost 7%, 8% and **15%**.
The first of them was a whole job of 30 steps, which took 591 s from submission to its last saved step, dropped nothing and rerouted 0.0006%. The next tables are from those machines.
ocean's digests differ between the two builds from step 1 on. We take that to be `ce97d98`, which corrected the gradient's norm, but did not confirm it at this size.

| A host of ocean-16, in a step | Now | `e16754d` | Target |
|---|---|---|---|
| Sends for saving, in bytes a parameter | 1.0 to 1.3 | 13 to 14 | 4: met |
| Writes for both copies, likewise | 4.8 to 5.1 | 24 | 8: met |
| Peak memory, of the fullest | 12.4 GB, and 12.9 GB in the newest rounds | 8.7 GB | 11 GB: **missed** |
| Peak disk | 12.8 GB, at the last step | 15.0 GB | 16 GB: met |

The memory buys microbatches in flight. With `parallelism.microbatches_in_flight = 4` most hosts stayed under 10.5 GB, and the job was 9% slower. Memory and disk are those of the 13 machines that lasted all runs.

| Other jobs, against `e16754d` | Seconds a step | Before | Worst round | Target |
|---|---|---|---|---|
| ocean-top-8, on which nothing was tuned | 26.9, 23.8, 22.8 | 44.0, 34.4, 35.3 | 1.45x | 1.4x: met |
| tide-128 | 1.12, 1.24, 1.23 | 1.36, 1.15, 1.51 | 0.93x | 0.95x: **missed** in one round, and 1.12x over all three |
| reef-16, at `3d2bfbc` | 9.37, 8.66, 8.24 | 8.22, 8.46, 8.55 | 0.88x | No slower: **missed** in two rounds, and 0.96x over all three |

Those runs time only 2 to 4 steps, or 20 of tide's. reef's cores were busy for 6.1 s a step in both versions, so the difference is waiting, and is within the drift.

### Faults

One run of `3d2bfbc` met three faults in turn, and no host came back. Its digests equal the clean run's, the busiest host had 1.01 times the mean, and no disk held over 11.1 GB.

| Fault | Hosts left | Every expert has had tokens again, after | The next step is saved, after |
|---|---|---|---|
| A host is killed | 15 | 10.3 s | 37 s |
| A machine is destroyed | 14 | **15.6 s**, of which 4 s are the heartbeats' timeout | **48 s** |
| A link is capped at 100 Mbit/s | 13 | It was left out after 19 s, and 12 s later | 66 s |

The targets are 15 s, and 20 s plus one step. A step took 22.5 s on those 16 machines, 25 s on 15, and 29 to 31 s on 14 or 13. So the destroyed machine **narrowly misses** the first, and meets the second only with the longer step.
Memory rose to 14.0 GB on 13 hosts.

A second run, of `a759e5a`, lost only a destroyed machine, just after a step was saved. Its experts served again after 13.3 s, and the next step was saved after 36.8 s, where a step took 17 to 18 s. That meets both targets, narrowly.
[The journal](../saving/gradient-log.md#recovery) has the parts of that time.

For a loss of power, the job had 3 layers, which is as many as are admitted to a disk of 8 GiB. All 16 machines lost power after step 3, and the server came back with an empty store.
Step 4 was saved 20 s after the restart, with the clean run's digest.

### What a dry run says

| Estimated, and measured | Memory, GB | Disk, GB | Seconds a step, given 210 GFLOP/s and 285 MB/s |
|---|---|---|---|
| ocean-16 | 12.8; 12.4 | 13.5; 12.8 | 18.9; 17.3 to 21.0 |
| ocean with 3 layers | 6.6; 6.7 | | 10.2; 9.9 |
| ocean-top-8 | 13.0; 12.3 | | 22.9; 22.8 to 26.9 |
| reef-16 | 3.7; 4.2 | 0.59; 0.58, in a complete run of 20 smaller steps on one machine | 7.5; 8.2 to 9.4 |
| tide-128 | 0.41; 0.39 to 0.42 | 0.032; 0.029 | 1.22; 1.12 to 1.24 |

The aim was 20%, and 30% for the time. It is met for all of these. The estimates are today's, and the runs are those above. Memory includes the host's own process.
[Two further shapes](dry-run.md) on one machine are within 14% for memory and 3% for disk.

## ocean-128

This is ocean with 4,194,304 tokens a step, on 128 machines of one core and 4 GiB, with etcd on three more. Each run saved 12 steps, each on two machines, and the two runs had different machines
([records](../../../bench/records/machines/ocean-128.jsonl)).

| | Clean, at `a759e5a` | With three faults, at `c4a84d4` |
|---|---|---|
| Microbatches in flight, in each of two groups | 4, asked for in the job file | 3, [the planner's choice](planning-for-memory.md) |
| Seconds between saved steps | 160 to 189 | 181 to 230 |
| Goodput from submission, tokens/s | 24,400 | 20,700 |
| The share of a step that is arithmetic | 36% | 33% |
| Peak memory, where the target is 3.5 GiB | 2.94 GiB | 2.76 GiB, and `--dry-run` said 3.00 |

The rest of a step is mostly waiting, 31 to 37%, and the kernel with the network's tunnel, about 25%. Each fault came just after a saved step, so it lost little work. One that comes late in a step loses up to three minutes.

| Fault | Every expert has had tokens again, after |
|---|---|
| A machine is destroyed, and there is no spare | 19 s. It was 26 s after the clean run, with a spare and four in flight. |
| All 130 machines lose power | 23 s from the restart |
| A link is capped at 20 Mbit/s for two minutes | 21 s. Its host was left out after 7 s, and rejoined after the next saved step. |

## From 8 to 1,000 hosts

This is tide's model with 32,768 tokens a step for each host of one thread. The rows come from different machines and days, so only the last three can be compared closely.

| Hosts | Machines | Experts | Build | Tokens/s | For each host |
|---|---|---|---|---|---|
| 8 | One, [below](#one-machine) | 32 | `92679a7` | 170,000 to 196,000 | 21,000 to 25,000 |
| 32 | 16 of 2 cores | 128 | [See below](#sick-machines) | 0.97 to 1.00 million | 30,000 to 31,000 |
| 128 | 128 of one core, [with late counts](../project/audits.md#on-128-machines) | 512 | `92679a7` | 2.77 million | 21,600 |
| 128 | 16 of 8 cores, before the next 109 were started | 512 | `c4a84d4` | 3.41 million | 26,600 |
| 128 | The same 16, after the run below | 512 | `c4a84d4` | 2.84 million | 22,200 |
| 1,000 | 125 of 8 cores, in steps 7 to 45 | 512 | `c4a84d4` | 17.8 million | 17,800 |

1,000 separate machines were asked for and could not be had, so nothing has run on that many. The run on 125 had 100 steps, on a 90 MB sample of the reference corpus, and a machine with 8 hosts was destroyed after step 50
([records](../../../bench/records/machines/thousand-hosts.jsonl)).

| On 1,000 hosts | Measured | Target |
|---|---|---|
| A host's goodput, against the faster run on 128 | **67%** before the loss, and **45%** over the whole job of 274 s | 80%: **missed** |
| The busiest host, in the worst step | 1.20 times the mean | 1.3: met |
| The gap between saved steps at the loss | 11.1 s | 30 s: met |
| Digests | The first 12 equal those of a second run, on 992 hosts | Met |
| Dropped, and rerouted | None, and 0.002% | |

After the loss the leader also left out five machines and one host that soon passed their tests, and the job went through twelve generations. [The journal](a-thousand-hosts.md) has the causes and what to try.

## Separate machines

These runs are of earlier builds.

| Job and machines | Seconds a step, three rounds | Before | Worst round | Target | Sent by a host |
|---|---|---|---|---|---|
| tide-128 on 128 of one core, at `6a262a2` | 1.14, 1.12, 1.09 | 1.53, 1.48, 1.47 | 1.32x | 1.5x: **missed** | 44 MB, from 68 |
| tide-128 on 16 of 8 cores, at `c3e1c46` | 1.03, 1.05, 1.04 | 2.19, 1.99, 1.99 | 1.90x | 1.8x: met | 43 MB, from 67 |
| reef on 16 of 8 cores, at `7a909a0` | 6.37, 6.19, 6.25 | 32.3, 32.3, 29.1 | 4.65x | 2.3x: met | 236 MB, from 6,036 |
| tide-128's model on 1,000 hosts, on 125 of 8 cores, at `83b0292` | 1.41, 1.43, 1.45 | not run | | | 44 MB |

- **One-core machines** spend 31% of a step in the kernel and their network tunnel, and are idle for another 26 to 28%, where the target was 20%.
  They [wait for whichever machine is slowest in that step](idle-time.md), which cannot be foreseen.
- **reef** spends 2.2 to 2.5 s of a step outside arithmetic, where 4 s were allowed. `parallelism.microbatches_in_flight = 3` made it about 7% faster in two pairs of runs, and takes more memory.
- **tide-128 on 16 machines was slower on other days.** Six runs at `83b0292` gave 3.1 to 3.4 million tokens a second, and one at `7a909a0` gave 3.8, against the 4.0 of the table.
- **At 1,000 hosts,** each had 95%, 93% and 86% of the goodput of 128 hosts that ran in turn on 16 of the same machines (1.34, 1.33 and 1.25 s). The target was 80%.
  But those 16 had taken 1.04 s before the other 109 were started, which gives **71%**, and an earlier day's worst round gave 72%. So the target is **not reliably met**.
  Weights and gradients in transit are 45% of the critical path. On the earlier day the digests were compared with those of the same job on 128 hosts, and were equal.
  Nothing has run on 1,000 separate machines.
- **Balance.** Over tide-128's 160 steps, 0.0003% of the assignments were dropped, or 0.0015% with `count_lag = 2`. Over the whole run the busiest host had 1.001 times the mean.
  That figure for drops holds only for this tiny model. With 512 experts and a hidden size of 256, `e16754d` dropped 2.8% over 200 steps, and 6.6% in the first ten. [Such jobs now drop nothing](../balance/measurements.md#drops-and-rerouting).

In one run of tide-128 on 16 machines, each fault below hit one machine with 8 hosts. The final digest equals the clean run's.

| Time between two saved steps | Power loss | Cut off | Paused | Destroyed |
|---|---|---|---|---|
| When the machine goes | 3.3 s | 6.8 s | 6.2 s | 6.3 s |
| When it comes back | 3.2 s, with empty disks | 1.9 s | 3.0 s | |

## Lost disks

In one run on 16 machines of 8 cores, ocean-16 lost a host with its disk every 60 s, six times. Each time 6 to 9 GiB were copied. All copies were back after 8 to 16 s, and every
expert served again after 18 to 26 s. The job saved three steps meanwhile, with a clean run's digests. [The journal](../saving/repair-on-machines.md) has the method.

## Sick machines

tide-128 ran on 16 machines of 8 cores, with two servers and etcd on another. Each fault lasted 60 s, hit another machine, and was run once. Goodput counts from 30 s after
the fault began. It is compared with the same job on 15 machines, which saved 3.60 million tokens a second before these runs and 3.39 after them. The targets are a gap of
at most 20 s, 85% of that goodput, and all hosts back within 60 s. All 758 digests equal the clean run's.

| Fault on one machine | First step without it, after | Longest gap | Goodput | All hosts back after |
|---|---|---|---|---|
| 2% of its packets are lost | It stayed | 2.2 s | 96% | |
| 10% of its packets are lost | 24 s | 4.5 s | 86% | 30 s |
| Another program competes for every core | 27 s | 3.7 s | 99% | 25 s |
| It delays what it sends by 100 ms | 17 s | 3.0 s | 90% | 28 s |
| Its disk is capped at 5 MiB/s | 13 s | 13.2 s | 93% | 24 s |
| Its link is capped at 100 Mbit/s | 9 s | 6.8 s | 98% | 27 s |
| That cap comes and goes every 20 s, for 100 s | 10 s | 8.4 s | 93% | 27 s |
| That cap, and another machine's disk capped | 24 s | **25.0 s: missed** | 87% | 31 s |
| One of its hosts is stopped for 2.5 s in every 2.8 s | 13 s | 7.6 s | 95% | 30 s |
| The leader is stopped likewise | It gave way after 8 s | 5.2 s | 99% | |

- **The margin with 10% loss is smaller than the machines' drift.** Against the faster clean run alone it is 84%, as is the run with two faults.
- **Two faults at once miss the 20 s,** because the slow disk holds up the restart that the narrow link causes. After one correction, a run on the smaller machines below
  still had a gap of 21.3 s. [A second correction](../scheduling/slow-hosts.md#what-real-machines-showed) has not been measured on machines.
- **A stopped PyTorch worker** was found after 16.1 to 16.7 s, in three trials on one busy machine. With new workers to start, the gaps between saved steps were 24 to 26 s.

The two long runs were of tide-32 on 16 machines of **2 cores**, and not of tide-128.

| For 20 minutes | Result | Target |
|---|---|---|
| No fault | One machine was left out twice, and rightly: steps took 1.4 s with it and 1.0 s without. Its four restarts cost 5.9 s, or 0.5%. No other host was left out. | Wrong suspicions cost under 1%: met |
| One host killed each minute, and restarted 10 s later | 95.9% of the goodput of clean runs before and after (0.97 and 1.00 million tokens a second, over 1,200 and 100 s). The longest gap was 4.3 s, and all 1,115 digests were equal. | 90%: met |

## One machine

These are three rounds of `92679a7`, on a Zen 3 VM of 32 cores that ran nothing else (records (`one-machine-zen3-92679a7.jsonl`)). `bench/against_peers.sh` has each peer's settings.
The peers train the same shape on the same batches and save nothing. They compute in `f32`, since this processor has no fast bfloat16.

| Tokens/s in rounds 1, 2 and 3 | ocean with 2 layers (0.88B), 32 cores | reef, 8 cores | tide-8, 8 cores |
|---|---|---|---|
| trimtab's hosts, and what they save in each step | 4 of 8 threads; two copies, to memory | 1 of 8 threads; one copy, to memory | 8 of one thread; two copies, to one disk |
| **trimtab** | **9,201, 8,609, 8,046** | **2,537, 3,142, 2,393** | **179,000, 196,000, 170,000** |
| Expert-parallel PyTorch with forced balance, compiled | 4,164, 3,983, 4,153 | 1,089, 1,098, 1,008 | 82,000, 101,000, 82,000 |
| The same, eager | 3,033, 3,683, 4,373 | 1,307, 813, 1,408 | 59,000, 60,000, 67,000 |
| A stock OLMoE under DDP | 2,642, 2,871, 2,846 | 1,246, 1,141, 1,253 | 75,000, 68,000, 110,000 |
| DeepSpeed-MoE, if what it dropped counts as done | 3,405, 3,707, 3,631 | 790, 876, 835 | 56,000, 54,000, 51,000 |
| The share that it dropped in these first steps | 87% | 71% | 19% |
| `e16754d` | 5,725, 6,624, 7,265 | 2,367, 2,837, 2,363 | 197,000, 173,000, 166,000 |
| The baseline, `feede48` | It did not finish three steps in 110 s, in one try | 1,162, 630, 1,158 | 113,000, 109,000, 111,000 |
| **Worst round, against that round's strongest peer** | **1.84x** | **1.70x** | **1.55x** |
| Worst round, against `e16754d` | 1.11x | 1.01x | **0.91x** |
| Worst round, against the baseline | | 2.07x | 1.53x |

- **The runs are short.** On ocean and reef they time two steps, or one for the baseline and the peers, except compiled PyTorch on ocean. tide's time 18 to 28 steps, and its peers' 4 to 8.
  Start-up, compilation and the first step, or tide's first two, are left out. Only trimtab's time includes a last evaluation.
- **ocean's contenders took turns** on all cores, with 131,072 tokens a step. trimtab dropped nothing, and `e16754d` 6.6%. Tokens travel between its hosts, but over loopback, so this says nothing about a real network.
  The contenders of reef and tide ran four at a time, on cores of their own that changed in each round.
- **reef misses the target of 2x the best peer** in two rounds of three. As two hosts of 4 threads, with twice the batch and both copies saved, it gave 2,284 to 2,557.
- **tide-8 is no faster than `e16754d`.** The rounds gave 0.91x, 1.13x and 1.02x, which is within this machine's drift.

### Against bfloat16

The lead is smaller on a Zen 5, where the peers can multiply in bfloat16. These are three rounds of `92679a7`, in turn on the same cores, with saves to memory (records (`one-machine-zen5-92679a7.jsonl`)).
The machine was busy, with a load average of 35 to 105 on its 32 cores. We ran only these peers there, and did not tune them again.

| Tokens/s in rounds 1, 2 and 3 | ocean with 2 layers, 16 cores as two hosts | reef, 8 cores | tide-8, 8 cores |
|---|---|---|---|
| **trimtab** | **8,196, 8,115, 8,756** | **5,027, 3,748, 4,979** | **431,000, 280,000, 276,000** |
| Compiled PyTorch with forced balance, under autocast | 6,331, 6,327, 6,715 | 3,121, 3,060, 3,119 | 191,000, 181,000, 196,000 |
| A stock OLMoE under DDP, with bfloat16 weights | | 2,751, 2,651, 2,867 | |
| **Worst round** | **1.28x** | **1.22x** | **1.41x** |

[The journal](../project/timing-the-peers.md) says how the settings were chosen, and keeps the earlier figures.

### The checks for corruption

On an idle Zen 3, at `73432c1`, they cost tide-8 1.0% ± 1.4 of its goodput, and ocean with one layer 2.9% ± 1.1. Those are the means and standard errors of ten and six pairs (records (`checks-zen3-73432c1.jsonl`)).
Both are within the target of 3%, but ocean's by less than its error. Earlier builds lost up to 6% on busy machines; [the journal](../arithmetic/silent-data-corruption.md) says where the time goes.

## The PyTorch engine

These are stock OLMoEs with 8,192 words, in eager mode and float32, on two hosts that both save every step, to memory. The peer is the same class under DDP, in microbatches of 1,024 tokens, and saves nothing.
A step has 32,768 tokens on 8 cores, or 16,384 on 2. The contenders took turns on the same cores of a very busy Zen 5, for two to five timed steps, and trimtab was a development build ([records](../../../bench/records/pytorch-engine-zen5.jsonl)).

| Model and cores | trimtab, tokens/s by round | DDP, tokens/s | Worst round, where the target is 1x |
|---|---|---|---|
| A quarter of reef: 2 layers, 8 cores | 5,604; 5,182 | 4,580; 4,450 | 1.16x |
| The same, if DDP gets trimtab's choice of oneDNN | 5,604; 5,182 | 4,976; 5,505 | 0.94x: **missed** |
| The same, with both held to AVX2 | 4,442; 4,119 | 4,171; 4,517 | 0.91x: **missed** |
| Hidden 768, 2 layers, top-2 of 8 experts of width 1,024; 2 cores; not tuned on | 987; 1,040; 846 | 968; 703; 850 | 1.00x |
| Hidden 128, 4 layers, top-4 of 32 experts of width 128; 2 cores | 4,937; 3,220; 4,060 | 5,223; 5,020; 4,901 | 0.64x: **missed** |

The lead in the first row comes from trimtab's choice of matrix kernels on AMD's processors with AVX-512. With equal kernels the two are within the machine's drift of each other.
A small model stays slower, since every call of an expert has a fixed cost. [The journal](../pytorch/pytorch-engine-speed.md) says where the time goes. The figures below are those of earlier builds, for all of reef's shape (`bench/reef-olmoe.toml`).

In earlier rounds (`pytorch-engine-zen3.jsonl`), the engine had 0.83 to 1.00 of compiled expert-parallel PyTorch with forced balance, and 0.80 of DeepSpeed-MoE if the 71% that it dropped count as done.

[The check against plain PyTorch](../../../docs/guide/own-models.md#the-check-against-plain-pytorch) adds 17 to 18 s to this job's start, where 30 s were allowed: a dry run takes 27.7 to 28.2 s, and took 10.3 to 10.6 s at `e16754d`.

The records' `peak_memory_mb` leaves out trimtab's workers.
In one run, a host that was killed and restarted at once cost 11 s beyond the step that was redone, where 15 s were allowed. That run ended with the clean runs' digest.
With `torch.compile`, a restarted host must also compile again, which takes far longer than that.

On eight separate machines of 8 cores, at `c3e1c46`, a step of 262,144 tokens took 34 to 38 s. A second run lost power on one machine in step 3, and on all eight in step 7.
Those steps took 62 s and 78 s, with the restarts, and all eight digests equal the undisturbed run's.

## Memory and accuracy

One run each, reef at `c3e1c46` and b1 at `7a909a0`, on four hosts of 8 threads, on separate machines.

| | Measured | Target |
|---|---|---|
| reef's peaks in sum, from 32,768 to 524,288 tokens a step | 15.5 to 17.0 GB, or 9.8% more; single hosts grew by 8.4 to 10.7% | 10%: met narrowly |
| b1's peaks in sum | 35.1 GB, or 34 bytes a parameter | 30: **missed** |
| b1 after losing one host of five | The next step was saved after 44 s, of which that step took 22 s | Computing within 30 s: met |

With sigmoid gates, tide-8's held-out loss is 0.16% ± 0.11 below that of `ea8e7e9` (mean and standard error of eight paired seeds). With softmax gates
it is 2.19% ± 0.21 below. [The page on balance](../../../docs/guide/balance.md) compares accuracy with other recipes, and
[the journal](performance-of-the-first-step.md) keeps the figures of the earlier step.

`bench/records/one-machine-zen5-92679a7.jsonl`, `bench/records/one-machine-zen3-92679a7.jsonl`, `bench/records/checks-zen3-73432c1.jsonl` and `bench/records/pytorch-engine-zen3.jsonl` have since been deleted. Commit `4a595146` still has them.

The manual as it stood at `4a595146` (`docs/reference/performance.md`) has a summary of these figures. By it, saving cost ocean 7 to 19% of a step.
