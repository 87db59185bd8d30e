# The journal

Each entry records one decision: the problem, the options with their measurements, the choice, and what failed. Entries are not rewritten
when the code moves on, so their figures belong to the commits that they name, and older ones use [earlier words](../docs/glossary.md).
**Gone** marks an entry about a design that no longer exists, and **partly gone** one that describes some. [The architecture](../docs/architecture.md) is current.

## Balance

| Entry | Decision |
|---|---|
| [controller](controller.md) | Correct the router's bias several times within a step, from histograms of margins. **Partly gone:** the rule on plain counts. |
| [routing-rounds](routing-rounds.md) | A routing round takes a run of positions from every sequence, so that it is a fair sample. |
| [capacity-and-spill](capacity-and-spill.md) | An expert has one capacity for the whole batch, and a busy host's work spills to others. |
| [capacity-scope](capacity-scope.md) | Skip the capacity's messages in calm steps, and redo a step if that was wrong. **Partly gone:** allowances for each partition. |
| [rerouting](rerouting.md) | An assignment whose expert is full goes to the token's best expert with room. |
| [group-limited-routing](group-limited-routing.md) | The bias also steers the choice of groups of experts. |
| [loss-against-deepspeed](loss-against-deepspeed.md) | Most of the gap in loss was the schedule, and a real 1% remained. |
| [softmax-gates](softmax-gates.md) | Softmax gates and a wider start for the router are the default, to close that gap. |
| [router-projection](router-projection.md) | Each update projects the mean input out of the router, and top-1 gates are scaled. |
| [router-for-other-trainers](router-for-other-trainers.md) | Other trainers get a `Router` that takes scores and returns indices. |
| [steering-in-pytorch](steering-in-pytorch.md) | **Gone.** The first `steer(model)`, a hook for each family of models. |

## The step

| Entry | Decision |
|---|---|
| [streaming-step](streaming-step.md) | A step is a pipeline of microbatches over named messages. |
| [placement](placement.md) | The expert-parallel groups are those with the least estimated step time. |
| [short-weights-and-gradients](short-weights-and-gradients.md) | Gradients are 32-bit integers with a scale for each block, taken from the optimizer's state. |
| [rows](rows.md) | Activations can travel in eight bits, which has since become the default. |
| [following-speed](following-speed.md) | Tokens and expert work follow each host's measured speed. |
| [hiding-the-exchange](hiding-the-exchange.md) | Tasks that other hosts wait for preempt the long dense stages. |
| [idle-time](idle-time.md) | Where cores still idle on separate machines, and which remedies were kept. |
| [a-thousand-hosts](a-thousand-hosts.md) | What 1,000 hosts and 100,000 seeds showed, and what to try next. |
| [planning-for-memory](planning-for-memory.md) | Plan for 95% of the memory limit, and fall back to the leanest plan. |
| [exchange](exchange.md) | How hosts connect, add up and notice a dead link. **Partly gone:** the routes of the all-to-all. |
| [the-step](the-step.md) | **Gone.** The first step, a fixed sequence of collectives over the whole batch. |
| [waves](waves.md) | **Gone.** Running that step in two or three overlapping parts. |
| [zones](zones.md) | **Gone.** Keeping its tokens within groups of hosts. |
| [real-machines](real-machines.md) | **Gone.** What limited that step on up to 872 machines. |
| [crowding](crowding.md) | **Gone.** That step with 1,000 hosts on one machine. |
| [performance-of-the-first-step](performance-of-the-first-step.md) | **Gone.** Its performance page. |

## Arithmetic and models

| Entry | Decision |
|---|---|
| [reproducible-arithmetic](reproducible-arithmetic.md) | One vector type and fixed orders of addition give the same bits on every processor. |
| [kernels](kernels.md) | The kernels are our own, tiled for small matrices. |
| [integer-products](integer-products.md) | Products with weights take scaled 16-bit integers. |
| [native-engine-speed](native-engine-speed.md) | For large models, keep the innermost loop and change what surrounds it. |
| [speed](speed.md) | Outside the kernels, time went to page faults and the page cache. |
| [published-models-and-muon](published-models-and-muon.md) | The built-in model gained what GLM-4.5 and ERNIE need, and Muon. |
| [hugging-face](hugging-face.md) | An export is one stream, and an import checks what it read. **Partly gone:** `init.job`. |
| [pytorch-engine](pytorch-engine.md) | A user's unchanged model runs on a thread that sleeps at each MoE layer. |
| [adapting-pytorch-models](adapting-pytorch-models.md) | How a user's model is taken apart and steered, and checked against its untouched self. |
| [sandbox](sandbox.md) | Users' code runs under bubblewrap with a seccomp filter. |

## Data

| Entry | Decision |
|---|---|
| [tokenizing](tokenizing.md) | One version of the tokenizer library trains, and a faster one encodes. |
| [special-tokens-and-chat](special-tokens-and-chat.md) | Data has an end-of-text token, and may be conversations or Megatron's token files. |
| [checking-token-files](checking-token-files.md) | Each page of tokens is checked when it is read, and nothing when the data is opened. |
| [data-on-s3](data-on-s3.md) | A host fetches the sequences that it lacks, and copies the rest in the background. |

## Saving and recovery

| Entry | Decision |
|---|---|
| [commit-and-recovery](commit-and-recovery.md) | A step commits with one compare-and-swap, and every fault starts a new generation. |
| [gradient-log](gradient-log.md) | A large job saves gradients in most steps, and a recovery moves only what was lost. |
| [long-histories](long-histories.md) | Old records are sealed as Parquet and spread over the hosts, so that a long job does not fill two disks. |
| [save-interval](save-interval.md) | A job may save every Nth step, and a file's name gives the saved step before it. |
| [forks](forks.md) | A changed job is a new job, which begins with hard links to its parent's files. |
| [long-histories](long-histories.md) | Old records are sealed as Parquet and spread over the pool, and a full disk stalls a job. |
| [job-limits](job-limits.md) | Memory and disk are enforced, so that a job with a wrong estimate stops alone. **Partly gone:** stopping threads in the allocator, and the writers' credits. |
| [dry-run](dry-run.md) | A dry run adds the host's own memory, the wait for the slowest machine and every source's records. |
| [restored-folders](restored-folders.md) | A host syncs each file that it did not write before it lists that file as a copy. |
| [silent-data-corruption](silent-data-corruption.md) | State in memory has checksums, and a sample of the arithmetic is done twice. |
| [store](store.md) | The metadata store is SQLite on one machine and etcd on many. **Partly gone:** recovery from etcd's log. |
| [etcd-public-interfaces](etcd-public-interfaces.md) | etcd is managed only through its public interfaces, and a lost majority needs an operator. |
| [an-old-store](an-old-store.md) | A register on all hosts shows that the metadata store has gone back. |
| [what-a-pool-confirms](what-a-pool-confirms.md) | Five ways in which a confirmed job could be lost or misreported, and their fixes. |

## Hosts that fail

| Entry | Decision |
|---|---|
| [slow-hosts](slow-hosts.md) | Hosts measure their processor, disk, link and process, and the leader compares them. |
| [dead-links](dead-links.md) | Hosts probe each other, so that testing a link does not stop a job. |
| [job-process](job-process.md) | A job runs in a child process, which its host can kill. |
| [removing-the-sentries](removing-the-sentries.md) | Every host sends its heartbeats to the leader itself. |
| [heartbeats](heartbeats.md) | **Gone.** Sentries that relayed the heartbeats of a large pool. |
| [hung-hosts](hung-hosts.md) | **Gone.** A watchdog for compute threads that hang. |

## Sharing a pool

| Entry | Decision |
|---|---|
| [scheduling](scheduling.md) | Preempt freely, but never twice in a hurry. |
| [a-new-leader](a-new-leader.md) | One record hands all grants and each user's recent use to the next leader. |
| [users-budgets](users-budgets.md) | Each costly request has a thread of its own, and each user a few turns. |
| [exports-and-lost-data](exports-and-lost-data.md) | Downloads are limited for each user, and lost data is named. **Partly gone:** `init.job`. |
| [job-logs-and-trackers](job-logs-and-trackers.md) | A job's log is one bounded record in the metadata store. |
| [dashboard](dashboard.md) | The server reduces a job's records to the points of a plot. |
| [launching](launching.md) | A supervisor of its own starts, restarts and stops a cluster's processes. |
| [deployment](deployment.md) | trimtab ships as a wheel that is linked with Zig, an image and a Helm chart. |

## Testing

| Entry | Decision |
|---|---|
| [fault-testing](fault-testing.md) | A simulator with one runtime for each process, and the bugs that it found. |
| [one-fault-rig](one-fault-rig.md) | All real faults go through the rig in `audit/`. |
| [tests-replaced](tests-replaced.md) | Each fault test that was replaced or removed, and what covers its promise. |
| [testing-against-the-old-version](testing-against-the-old-version.md) | The test of a fix must fail on the version before it. |
| [checking-the-tools](checking-the-tools.md) | The test script, the timeline and the benchmarks were themselves checked. |
| [timing-the-peers](timing-the-peers.md) | The peers get bfloat16 where the processor has it, and their best layout of ranks. |

## The shape of the code

| Entry | Decision |
|---|---|
| [fewer-parts](fewer-parts.md) | Crates follow ideas and not a size, and twelve job keys went. |
| [coordinator-state](coordinator-state.md) | The leader's state has one owner, with events going in and orders coming out. |
| [crates-and-names](crates-and-names.md) | Names are the field's own. **Partly gone:** that split into crates, and the coordinator's one lock. |
| [how-much-code](how-much-code.md) | How lines are counted, and why there came to be more. |
