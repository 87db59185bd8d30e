# What a dry run left out

**The problem.** `--dry-run` should be within 20% of a host's memory and disk, and within 30% of a step's time. It missed tide's memory, reef's disk and reef's time, and
the history of a job with 600 sources by a factor of eight. We looked for the cause of each, and then checked on shapes that we had not looked at.

The planner and admission use none of the new terms. A job's memory limit counts only its allocations, so adding the host's own memory there would have cost ocean-128 a microbatch in flight for nothing.

## Memory

The estimate was of the job's allocations, and the measurement of the resident size of two processes. We ran tide-8, estimated at 227 MB, under different memory limits.

| Limit | The job's process | The host's |
|---|---|---|
| 150 to 230 MiB, for 8 steps | 224 to 225 MB | 43 MB |
| 1,000 MiB, likewise | 258 MB | 45 MB |
| Ample, for 30 steps | 308 MB | 47 MB |

Our guess had been that the host's process explains the gap, and it explains a third. The rest is memory that the allocator holds only when there is plenty: it keeps what a small job has freed for a minute.
The job's process was 36% above the estimate for tide-8 and 40% for tide-32, and by subtraction about 17% for tide-128 on separate machines. **The quarter that we add is taken from those three**, and not derived.
The host's process gets 40 MiB, and up to 128 MiB for the shards that pass through it. With a gradient log it replays them too, and reached 197 to 279 MB, so that term is too small for middling jobs.

## Disk

The model of the state was right. A complete run of reef-16 with 20 steps peaked at 578.0 MB, where 578.6 were estimated. The earlier 0.36 GB came from a run that was cancelled before its last, whole step.
The other 0.18 GB of the old 0.76 were an allowance for dropping 1% in each of 1,000 steps. Admission still asks for it, but it is no longer shown as expected.

## Complete runs on one machine

`bench/pool/dry_run.py` repeats them ([records](../../../bench/records/dry-run.jsonl)). `medium` and `small` were run only after the model was fixed.

| Estimated, and measured | Hosts | Memory before, MB | Memory now, MB | Disk now, MB |
|---|---|---|---|---|
| tide-8 | 8 | **227; 349** | 328; 350 | 29.9; 30.2 |
| tide-32 | 32 | **123; 222** | 203; 209 | 28.8; 29.0 |
| reef with 16,384 tokens a step | 16 | 1,486; 1,482 | 1,506; 1,412 | 579; 574 |
| `medium`: hidden 256, 4 layers, 128 experts, top-4 | 4 of 2 threads | | 1,009; 1,162 | 1,250; 1,214 |
| `small`: hidden 128, 3 layers, 24 experts, top-1 | 6 | | 268; 249 | 48.2; 48.4 |

The two columns of memory also differ by a change to the planner's own estimate, which stopped adding up buffers that never exist together.

## Time

reef-16's cores were busy for 6.1 s, where 5.4 were estimated. But they waited for 2.5 to 3.3 s, where 0.9 were. No token travels in that job, so the formula had no term for waiting but the weights. Yet a step ends with its slowest machine.
[Measured on another job](idle-time.md), a machine's busy time varies by 10% from step to step. The greatest of n such draws lies about 0.1 × √(2 ln n) above the mean, which is 29% for 64 machines, as it was there.

| Option | reef-16, 8.2 to 9.4 s | ocean-16, 17.3 to 21.0 s | Verdict |
|---|---|---|---|
| No such term | 6.3 | 18.9 | It misses reef. |
| Add it to every step | 7.5 | over 21 | The exposed share of the tokens' time was measured with the slow machines in it, so this counts them twice. |
| **Take it or the wait for tokens, whichever is longer** | 7.5 | 18.9 | Chosen. |

ocean with three layers, which we had not looked at, is estimated at 10.2 s and took 9.9 s on the same machines. No new run on separate machines was made for this.

## History

The estimate counted only the sources that a mixture names, and only in sealed records. A record has every source of the data, by name, and an evaluation adds a loss for each, whose eight bytes do not compress.

| The job of `bench/pool/full_disks.py`, in MB | Before | Now | On the disks at its end |
|---|---|---|---|
| 500 steps | 1.2 | 56 | 59 |
| 3,000 steps | 7.1 | 114 | 87 |
| The same, evaluated every 100 steps | 7.1 | 85 | 49 |
| 31,100 steps, from [the earlier run](../saving/long-histories.md#full-disks) | | 548 | 466 to 484 |

The estimate is of the peak, at which each copy has 32 MiB of records that are not sealed yet. The second and third runs ended with 24 and 22 MB of those, and we did not sample their peaks.

## Planning a whole job

abyss's estimate ranged from 2.5 to 16.7 days with the flags, since a dry run put all 128 hosts on one machine and assumed a speed. It now gives each host a machine like its own if they do not fit together, and measures a thread.

| Way to get a thread's speed | Verdict |
|---|---|
| The bare loop of `bench/peaks.c` | It needs assembly for each processor, and does not follow the kernels when they change. |
| A real step of a small model | It takes seconds, and a small model's time is not in its products. |
| The hosts' own measurements | Right for a live pool, but it needs a message, and there is no pool yet when one plans. Not built: `submit --dry-run` measures the client's machine, and says so. |
| **The median of checked 128 × 1,024 × 1,024 products in 16 bits, on all cores for 0.2 s** | Chosen. On a crowded Ice Lake it gave 172 and 178 GFLOP/s, where `peaks.c` gave 177 on two cores and 304 on a third. |

One first step of abyss took 1,114 s on 128 Zen 4 VMs whose threads peaked at 176 GFLOP/s, with links of 142 MB/s. For that link the model of `4d5c898c` gives 906 s at 176 GFLOP/s, which is 19% short, and 1,100 s at 140.
**The measurement was not run on those machines,** so the estimate is within 25% there only if it would have lain between about 110 and 190.

The fewest hosts are those that the scheduler would run the job on: 35 of 25 GiB, where the JSON used to say 2. Churn is modelled. A step that restarts whole takes (e^x − 1) / x times as long at x losses a step,
and with [deliveries](deliveries.md) a loss costs a fifth of a step, which is that entry's estimate for abyss. On whole layers it costs what the planner assumes. Submitting a job no longer works out an estimate that nobody reads.
