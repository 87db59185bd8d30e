# Choosing the expert-parallel groups

**Problem.** A host can reach an expert by sending it tokens, or by keeping a replica of its weights and sending back their
gradient. The old step used groups of about 32 hosts where a job had that many, and one group otherwise, wherever the hosts were.
reef-16 was therefore one group, and each host sent 6,029 MB in a step. All of reef's weights and their gradient take about 260 MB.

## Options

| Option | Verdict |
|---|---|
| A size in the job file, as in Megatron | It exists as `parallelism.expert_parallel_size`. It cannot be the default, because the right size changes whenever the pool does. |
| Time a few sizes while the job runs | Every trial would move the replicas, and these machines drift by more than most sizes differ. Not built. |
| **Estimate each candidate's step time** | Built, as a pure function (`crates/job/src/placement/cost.rs`). `--dry-run` prints its choice. |

The estimate counts the bytes and messages that cross each machine's and each rack's link, the cost of unpacking a replica, and
the cost of recomputing activations where memory is short. Its constants are round figures for ordinary virtual machines: 250 MB/s
a link, 50 kB for the fixed cost of a message, and 60 billion multiply-adds a second for a thread. They were set by hand and not fitted.

## Measurements

Each figure is one run, as the mean time between saved steps.

| Job and machines | The planner's choice | Forced sizes |
|---|---|---|
| reef-16 on 16 machines of 8 cores | 7.8 s, 185 MB a host | The old step, with one group: 32.4 s, 6,029 MB |
| tide-128 on 16 machines of 8 cores | 1.13 s | 16 hosts: 1.53 s |
| tide-128 on 128 machines of one core | 1.27 s | 4 hosts: 1.35 s; 8: 1.31 s; 16: 1.52 s |

No forced size beat the planner. Near the best size the time is flat, so rough constants are enough.

## Owners

Ownership is separate from the groups. Every checkpoint chunk has one owner for its optimizer state, and after a fault a chunk
stays with its owner unless that host is gone or has more than an even share. The old rule, `chunk % hosts`, moved 88% of the experts
when one host was lost.

## What failed

The load promise, that no host processes more than 1.3 times the mean, was broken four times by the new freedom.

1. **A forced size** could leave groups with unequal numbers of microbatches. The simulator found 1.39 to 1.49 times the mean in 8 of 800
   seeds. The promise now comes before the size that a job asks for (`915b198`).
2. **The planner counted every microbatch as the largest,** which favoured groups of one host (`144e3a6`).
3. **Capacity drops the late microbatches' assignments first,** and a group with fewer microbatches always got the earliest ones. A
   review found this by reading, and a model of the deal gave 1.5 times the mean when 40% is dropped. The microbatches are now renumbered by
   an offset that changes with the step (`7a909a0`). We had loosened a property test's bound while fixing the second defect, and that hid
   the third.
4. **Groups were level only over several steps** if the job dropped much, and a host may take part in just one. The audit saw 1.31 and 1.33 times the mean
   after a job of three microbatches, dropping 8%, grew into groups of three and two hosts.

| Cure for the fourth | Verdict |
|---|---|
| Spill between groups | It would hold whatever is dropped, but makes every group wait for all others' counts. Not built. |
| One group for every job that drops | It holds too, but a job on 1,000 hosts would then send every token across the pool. Not built. |
| Plan by the drops of the last saved step | A job has none at its start, when it drops most. Not built. |
| **Assume a share of drops from the job file** | Built (`crates/job/src/placement/load.rs`). A job without steering is assumed to keep half, and so gets about ten microbatches a group, or one group. |

Steered jobs with a capacity factor of 1.1 or more are planned as before. A job that drops more than was assumed is still level only over several steps.
The test of the step has its old bound again: 1.25 times the mean after drops, in every single step.
