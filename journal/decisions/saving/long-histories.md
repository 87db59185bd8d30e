# A job that survives its own history

**The problem.** Training and recovery did not slow down with age, but all of a job's records went to the same two hosts as JSON. On six disks of 400 MiB a job failed for good at step 5,830, while four of them were empty.
Two million steps of 512 experts would have put 100 GB on each of two hosts, where `--dry-run` promised 307 MiB. `Job.wait()` would have needed 260 GB, and the dashboard nine minutes.
[The guide](../../../docs/operations/monitoring.md#the-history) describes what we built. The runs below are in `long-histories.jsonl`.

All but one were made on 22 cores that other work kept at a load average of 80 or more, so the times are pessimistic.

## The format

The records are those of 512 experts, 8 layers, 128 hosts and 4 million tokens a step. Their counts have random noise, which no compressor can foresee. The goal was a third of 50 kB.

| Option | Bytes a step | Verdict |
|---|---:|---|
| JSON, as before | 59,400 | |
| JSON with zstd at level 3 | 22,900 | Too large, and the loss alone still needs every record parsed. |
| JSON with zstd at level 19 | 18,500 | Too large, and it takes 0.12 s for each step. |
| Parquet with zstd as pyarrow writes it, with dictionaries | 17,500 | Too large. Nor does it give back the bytes that the hash chain covers. |
| **Parquet with zstd and integers as deltas, with a template of the text** | **16,200** | Built. That includes the scalars' table and the summaries. |

The first four rows are from 560 records, which is one sealed file. The margin is only 3%, because what is left is mostly the noise of 8,192 counts and biases.

The newest records stay as JSON, because a Parquet file cannot be appended to and a step must be durable at once. Sealing more often is no cure: with a file for every 7 steps, a step took 77 kB.

## Two million steps

`bench/pool/history.py` extends a real job's history through the code that saves real steps, and starts 128 hosts on it. Two million steps need 65 GB, which we did not have. So one run has a tenth of the steps,
and another, made twice, has the 3,000 files of about 1.7 million. Each read follows a restart of the server, three times over. The commit is `a3b4286`.

| | Goal | A young job | 200,000 steps | 3,000 files, of 7 steps each |
|---|---|---|---|---|
| The machine's load average | | 100 | 80 | 170 to 500 |
| Bytes a step | 16,667 | | 16,183 | |
| The fullest host, over the mean | 2 | | 1.15 | 1.12 |
| The dashboard's whole run | 3 s | 0.3 to 0.7 s | 0.9 to 1.3 s | 2.2 to 2.5 s, and once **4.3 s** |
| 100 whole records | 1 s | 0.4 to 0.5 s | 0.5 to 0.8 s | **1.9 to 4.9 s** |
| The loss in pandas | 3 s for a tenth, and 1 GB | 0.3 to 0.4 s, 214 MB | 2.6 to 2.8 s, 231 MB | 3.2 to 5.2 s, 222 MB |
| `status` | | 0.3 to 0.5 s | 0.3 to 0.4 s | 0.8 to 1.5 s |
| From a killed host to the third step after | As when young | 3.0 to 3.3 s | 3.0 to 3.6 s | **3.9 to 6.4 s** |
| A small job's weights have two copies again | 5 s | 1.0 s | 0.9 s | 1.0 to 1.3 s |

- **Size** is linear. `--dry-run` gives 60.6 GiB for two million steps with both copies, and ten times the measured size is 60.3 GiB.
- **The loss in pandas** is linear in the steps. The 200,000 steps added 2.3 s and 17 MB to a young job's figures, which makes about 24 s and 390 MB for two million.
- **With 3,000 files we missed three goals, and have not shown that the machine's load is the whole cause.** For the 100 records it probably is: after a restart they cost the server 0.2 s of processor time and all hosts 0.4 s,
  and they span 15 files where real ones span one or two. But a pass of the repairer lists every file, and took about 2.5 s of the 128 hosts' time together. The next item settles it.
- **On an idle machine those three goals are met.** At `73432c1`, on 32 cores of a Zen 3 and with the same 3,000 files, the dashboard took 0.35 to 0.40 s, 100 records 0.61 to 0.65 s, the loss in pandas 1.0 to 1.1 s and `status` 0.34 to 0.40 s.
  The third step after a kill was saved within 1.4 to 1.7 s, which is less than the young job took on the busy machine; we ran no young job on the idle one. The small job's weights had two copies again after 0.8 s.
- **Repair.** A lost disk held only 50 MB of history here. `repair_puts_all_weights_before_any_history_and_copies_what_forks_share_once` shows the order with a disk that takes no history at all.

## Full disks

`bench/pool/full_disks.py` runs the job that failed at step 5,830, whose 600 data sources make records of 53 kB, on six disks that really fill.

Sealed, its records take 7.5 kB, and filling 400 MiB would take four hours. So we ran it on disks of 100 MiB, and a faster variant with no evaluation on 400 MiB.

| Disks | It stalled at step | Used of each disk, in MiB | After a seventh host was added |
|---|---|---|---|
| 100 MiB, with a reserve of 22 | 31,100, and said that it waits for disk space | 74 to 77 | A step was saved within 5 s, and 5,000 more followed. `verify` found no problem. |
| 400 MiB, with a reserve of 41 | 340,750, likewise | 357 to 358 | A step was saved within 3 s, and 5,000 more followed. `verify` found no problem. |

`--dry-run` underestimates this job's history eightfold, because it counts only the sources that a mixture names, and gives each 4 bytes where a held-out loss at every step makes that 11. [That has been corrected](../step/dry-run.md#history).

### Queued, for ever

Under load, `a_job_that_drops_more_than_estimated_stalls_before_it_fills_a_disk` waited four minutes for a job that neither ran nor stalled. One of its two hosts was full, and the other two hosts had an older job.
It could have run once that job had ended, so it was `queued`, and was told that it was its turn. That was false. The scheduler counts the full host towards the job's share, and so takes no other host for it.
On an idle machine the older job ended within seconds, which hid this. Now a job is `stalled` if the idle hosts would be enough for it but for their disks.

The test then saw a stall before the pool was full. So it got a last stage, which ends the older job, lets the greedy one fill those disks too, and runs another job beside it.

The coordinator's `a_job_fills_the_whole_pool_then_waits_and_goes_on_when_a_host_is_added` had timed out once before `11d378d`, and we have no log of that. We could not make it fail again: ten copies side by side,
three times over, took 50 to 81 s at a load average of 150, and each of its waits allows 300 s.

## Why a host's memory rose

A host of the wide job, with 512 experts and 8 layers, had gone from 350 MB to 920 MB in 10,000 steps. We first suspected the records that rank 0 keeps for merging. But on `e16754d` every host grew, and the
allocator's count of the bytes in use stayed at 61 to 70 MB. So it was freed memory, although the host already had mimalloc give that back every 256 steps.

That call reaches only the heap of the thread that makes it. We attached a debugger to a host of 232 MB, and made the call on each thread in turn. The main thread gave back 74 MB, and each of the 13 threads that read and write files
another 2 to 22 MB, which left 16 MB. Those threads allocate too seldom for mimalloc to tidy up by itself, and never end, because Tokio hands them work in turn. Each keeps pages of every size that it has ever
used, and larger history files bring new sizes. We did not run the old version as far as 920 MB again.

| Option | Verdict |
|---|---|
| Have freed memory go back at once | [It costs a step its page faults](../arithmetic/speed.md). |
| Fewer threads for files, or a shorter life for idle ones | Not built. A few hung reads would take them all, and a job that saves often never lets one idle. |
| **Each thread frees its heap's empty pages after each file operation** | Built. Other threads can then use them, and they go back to the kernel after the usual delay. |

`bench/pool/host_memory.py` measures each of four hosts with its job's process, with `balance.overflow = "drop"` and one routing round. These are medians over the last 250 steps, in MB.

| Step | 250 | 1,750 | 2,250 | 5,000 | 6,500 | 10,000 | 20,000 |
|---|---|---|---|---|---|---|---|
| `e16754d`, rank 0 | 118 | 232 | | | | | |
| `e16754d`, the others | 100 to 104 | 156 to 231 | | | | | |
| With a process for the job (`a3b4286`), rank 0 | 134 | 183 | 200 | 219 | 226 | | |
| The others | 111 to 114 | 114 to 146 | 114 to 146 | 129 to 183 | 131 to 181 | | |
| **With the fix** (`895d371`), rank 0 | 119 | 127 | 129 | 125 | 130 | 131 | 136 |
| The others | 104 to 122 | 104 to 109 | 104 to 111 | 106 to 113 | 107 to 109 | 106 to 114 | 105 to 108 |

From step 2,000 to step 20,000, every host's median over each 2,000 steps stayed within 5% of its first. Memory is not flat from one minute to the next. Rank 0 takes about 50 MB more when it seals,
which is every 1,800 steps, and keeps that for up to 256 steps. Its peak was 189 MB. The others now and then take 30 MB more for as long, and we did not look for the cause.

`bench/records/long-histories.jsonl` has since been deleted. Commit `4a595146` still has it.
