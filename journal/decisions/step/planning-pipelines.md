# Planning pipelines

**Problem.** Once [a group could be a pipeline](hosts-for-each-layer.md), the planner still assumed that every host has every layer. The shape of ERNIE-4.5-21B-A3B was estimated at 80 GiB a host on any number of hosts.
The time model had no term for idle hosts either. It rated one microbatch in flight among 64 hosts about as fast as a hundred.

## One model for both placements

`GroupShape` lays out the real `Pipeline` for equally fast hosts, and adds up what each stage holds and sends. Memory and time both start from it, and one stage is only the case with one holding.

| Question | Options | Choice |
|---|---|---|
| Which stage must a host have room for? | Its own, or any | Any, and 1.15 times its experts and activations. Cuts follow speeds, and their shifts add up along the line. |
| How many microbatches does a late stage hold? | Few, as in a regular schedule, or all | All. If the head is the slowest stage, every microbatch in flight has activations everywhere else. |
| How is idle time found? | A simulation of each candidate, or a bound | A bound, from the time that a lone microbatch takes up and down. A pipeline loses that once, and more if too few are in flight to cover 1.4 times it. A simulation was not built, since there are about a thousand candidates. |
| What comes first, a level single step or the memory? | Until now the load | The promise over many steps, then memory, then single steps. The old order could pick a plan that cannot run over one that admission had counted on. |
| Is an asked `pipeline_stages` binding? | Always, or within the promise | Within the promise, like `expert_parallel_size`. Only the step's tests force it. |
| How does memory grow with threads? | Linearly, or by a table | A table. With eight threads, the line charged a host 34 GB for updating eight of Mixtral's experts at once, where it owns one. |

The update is now a phase of its own, whose peak is not added to that of the passes.

## Wide stages

The first model priced a pair at 15% of a link, and chose one stage for each host. Then 16 machines showed a chain's pairs to carry 17 to 194 MB/s, with a median of 71.
Six layers of that shape, in two groups of 8 stages, took 209 s for their first step, of which 127 were waiting. The model had said 118.

- A pipeline's pair now counts as 7% of a link, and a host's peers are little more than its own layer's hosts. That gives 174 s for the run, to which it was fitted.
- In two groups of 2 stages the job took 164 s a step, where the model says about 100. So it is still too kind to stages of four hosts. Their memory peaked at 19.9 GiB, as planned.
- Hosts sent 6.8 GB where 4.6 were planned. The cross-check's samples carry whole experts, and with them the plan is 5.0. The rest is not explained.
- Wide stages still lost, because the load's bound put a host one expert chunk above its share in every layer and microbatch. A steered job is now judged by the experts that a host holds.
- Eight threads on one token chunk took 1.27 times as long as on eight, and on two 1.19 times. The model now has that too.

These are modelled seconds for the whole shape on 64 machines, at 210 GFLOP/s a thread and 285 MB/s. The factors 1.4 for queueing and 1.08 for uneven stages are assumptions.

| Stages | In flight | Seconds |
|---|---|---|
| 1 or 2 | | They do not fit. |
| 4 | 44 | 990 |
| **8** | **58** | **984** |
| 16 | 68 | 1,127 |
| 64 | 77 | 1,494, and 963 in the first model |

ocean kept one stage on 16, 128 and 1,000 hosts, since its head is too large a part of its work. A whole dry run of the large shape takes 0.4 s for 1,000 hosts.

## Memory against runs

The same shape with hidden size 320, experts of width 192 and sequences of 1,024 ran on 8 hosts of 2 threads, on one machine, until well into its second step. Each plan ran once.
The measure is the fullest host's resident memory, with its job's process, sampled five times a second.

| Plan | Estimated, MiB | Measured | Error |
|---|---|---|---|
| One group of 8 stages, 11 in flight | 2,105 | 2,024 | +4% |
| Two groups of 4 stages, 6 in flight, recomputing | 2,626 | 2,328 | +13% |
| One group of one stage, 8 in flight | 2,246 | 2,001 | +12% |

## Owners

Each layer was levelled by itself. With more hosts than experts, that allows a host one expert of every layer, which for Mixtral on 256 hosts is 32 times its share. The estimate assumed so, and hints could bring it about.

Dealing under both limits at once fails when a host joins: the others shed their last layers, of which the new host may take only a few. So layers are still dealt by themselves, and each host's surplus then moves to the emptiest.
That host has fewer in some layer, so both limits always hold. Experts that must be read anyway move first. Dense chunks are levelled by their bytes.

## Disks

Admission asked 29.6 GB on 64 hosts, for a peak of 22.1 GB and a third more. That peak occurs only while a last step is stored whole, when the job may use the disk's reserve. The margin now applies to what a running job holds, which gives 22.2 GB.
Snapshots every four steps would have saved only 3%. On such disks the room does not suffice for kept steps, and may not for a last step after a loss.

A small job without a gradient log once held 6% more after a loss than was estimated. Its disk had four new steps beside the two old ones, which a repair pass allows by pinning the step at which it began. The estimate after a loss now counts that step.

## Wrong guesses

- One group seemed always the leanest. With 256 large experts on 256 hosts it is not level, since some hosts get two. Admission now tries up to eight groups.
- Admission first rounded each group's microbatches up. For Mixtral on 255 hosts that hid the level plan, and it asked 30 GiB where the planner fitted 25.
- Hosts of one stage take turns at what spill cannot level, but those of a pipeline do not. Its load is therefore judged by the experts that a single host holds.
