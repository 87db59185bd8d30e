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
| [hosts-for-each-layer](hosts-for-each-layer.md) | One step for every placement: groups, layers with their own hosts, and generations as views. |
| [lots](lots.md) | A lost host costs its own group's part of a step. The others' work is carried into the next generation. |
| [hiding-the-exchange](hiding-the-exchange.md) | Tasks that other hosts wait for preempt the long dense stages. |
| [sharing-a-token-chunk](sharing-a-token-chunk.md) | Idle threads take pieces of a task's loops, and every sum keeps its order. |
| [postponed-gradients](postponed-gradients.md) | **Gone.** Leaving the weights' gradients for idle threads showed no gain. |
| [keeping-freed-memory](keeping-freed-memory.md) | A large job keeps freed memory while it is far from its limit. |
| [idle-time](idle-time.md) | Where cores still idle on separate machines, and which remedies were kept. |
| [priorities](priorities.md) | Messages leave by priority, and their queue forms in the host. |
| [the-worst-of-many](the-worst-of-many.md) | A mild symptom must lie beyond the spread of the pool's machines. |
| [a-thousand-hosts](a-thousand-hosts.md) | What 1,000 hosts and 100,000 seeds showed, and what to try next. |
| [planning-for-memory](planning-for-memory.md) | Plan for 95% of the memory limit, and fall back to the leanest plan. |
| [planning-pipelines](planning-pipelines.md) | One model of memory and time for groups and stages, and owners that are level in all layers together. |
| [around-large-steps](around-large-steps.md) | Experts of gigabytes, `verify` on a team of hosts, and deadlines and progress for steps of ten minutes. |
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
| [products-of-bytes](products-of-bytes.md) | Backward products can take rotated factors of 7 bits. |
| [arranging-weights](arranging-weights.md) | The engine reads the working copies directly, so a replica can take six bytes a parameter. |
| [forward-products-of-bytes](forward-products-of-bytes.md) | The layers' forward products keep 16 bits, and the head may take bytes. |
| [native-engine-speed](native-engine-speed.md) | For large models, keep the innermost loop and change what surrounds it. |
| [speed](speed.md) | Outside the kernels, time went to page faults and the page cache. |
| [published-models-and-muon](published-models-and-muon.md) | The built-in model gained what GLM-4.5 and ERNIE need, and Muon. |
| [families](families.md) | A family is a short file of names and keys over shared layers, and a model belongs to it if its export reads back. |
| [absorbing-the-bias](absorbing-the-bias.md) | A class without a selection bias gets the controller's in its router's weights, by way of the gradient. |
| [base-model-settings](base-model-settings.md) | A job stores what its `init.path` declared, and its exports keep that. |
| [starting-from-a-name](starting-from-a-name.md) | `init.path` alone chooses the model, the engine and defaults for tuning, and may be on S3 or the hub. |
| [hugging-face](hugging-face.md) | An export is one stream, and an import checks what it read. **Partly gone:** `init.job`. |
| [pytorch-engine](pytorch-engine.md) | A user's unchanged model runs on a thread that sleeps at each MoE layer. |
| [pytorch-engine-speed](pytorch-engine-speed.md) | Stock experts and AdamW skip most of their Python, and the host keeps the projection that was repeated. |
| [adapting-pytorch-models](adapting-pytorch-models.md) | How a user's model is taken apart and steered, and checked against its untouched self. |
| [sandbox](sandbox.md) | Users' code runs under bubblewrap with a seccomp filter. |

## Data

| Entry | Decision |
|---|---|
| [tokenizing](tokenizing.md) | One version of the tokenizer library trains, and a faster one encodes. |
| [special-tokens-and-chat](special-tokens-and-chat.md) | Data has an end-of-text token, and may be conversations or Megatron's token files. **Partly gone:** conversations that are cut anywhere. |
| [checking-token-files](checking-token-files.md) | Each page of tokens is checked when it is read, and nothing when the data is opened. |
| [data-on-s3](data-on-s3.md) | A host fetches the sequences that it lacks, and copies the rest in the background. |
| [packing-conversations](packing-conversations.md) | Whole conversations are packed block by block, padded with text, and masked at their ends. |
| [finding-the-corpus](finding-the-corpus.md) | The kind of file with the most bytes decides what a source is, and side files never take its place. |
| [resuming-uploads](resuming-uploads.md) | A data set waits on disk until it is on S3, and claims its prefix without conditional writes. |

## Saving and recovery

| Entry | Decision |
|---|---|
| [repair-at-once](repair-at-once.md) | All holders replace a lost copy at once, ahead of training, and hosts list only their changes. |
| [repair-on-machines](repair-on-machines.md) | What that repair took on 16 machines that lost a disk each minute. |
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
| [checked-products](checked-products.md) | Every integer product has an exact checksum, and a host that fails one marks its jobs. |
| [sampled-head](sampled-head.md) | The head's backward pass takes an unbiased sample of each token's words. |
| [loss-of-cheaper-arithmetic](loss-of-cheaper-arithmetic.md) | Paired runs from scratch, at length and in tuning decide which arithmetic is the default. |
| [cost-of-muon](cost-of-muon.md) | Muon goes by tiles that threads share, and is now bound by its products. |
| [memory-of-threads](memory-of-threads.md) | Admission counts every thread, and hosts learn their limits from cgroups, Slurm and Ray. |
| [order-of-tables](order-of-tables.md) | A job stores the order of the tables in `model.args` beside them. |
| [store](store.md) | The metadata store is SQLite on one machine and etcd on many. **Partly gone:** recovery from etcd's log. |
| [etcd-public-interfaces](etcd-public-interfaces.md) | etcd is managed only through its public interfaces, and a lost majority needs an operator. |
| [an-old-store](an-old-store.md) | A register on all hosts shows that the metadata store has gone back. **Partly gone:** the rules for running jobs. |
| [job-identity](job-identity.md) | A job's uid is never used twice, and its manifests hold its submission. |
| [witnessed-records](witnessed-records.md) | Nobody learns of a change until it is on disks that every later leader must hear. |
| [what-a-pool-confirms](what-a-pool-confirms.md) | Five ways in which a confirmed job could be lost or misreported, and their fixes. |
| [append-only-archive](append-only-archive.md) | Servers only add to an archive that `archive init` has made, a restore reads all of a job's indices, and only `prune` deletes. |
| [a-majority-of-hosts](a-majority-of-hosts.md) | A leader confirms and answers only with a majority of the voters that the register names. |

## Hosts that fail

| Entry | Decision |
|---|---|
| [slow-hosts](slow-hosts.md) | Hosts measure their processor, disk, link and process, and the leader compares them. |
| [spot-hosts](spot-hosts.md) | One copy of every step lies on hosts that cannot be taken back. |
| [hand-overs](hand-overs.md) | Joins, drains and notices are prepared in the background, and take effect between two steps. |
| [planned-changes](planned-changes.md) | A join, drain, pause, preemption or SIGTERM saves a step first. |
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
| [adopting-generations](adopting-generations.md) | A new leader lets running generations go on, and learns which hosts were set aside. |
| [four-thousand-hosts](four-thousand-hosts.md) | What grew with the square of the hosts on the leader, and what replaced it. |
| [rolling-upgrades](rolling-upgrades.md) | A design for upgrading across a change of protocol. It is not built. |
| [users-budgets](users-budgets.md) | Each costly request has a thread of its own, and each user a few turns. |
| [exports-and-lost-data](exports-and-lost-data.md) | Downloads are limited for each user, and lost data is named. **Partly gone:** `init.job`. |
| [job-logs-and-trackers](job-logs-and-trackers.md) | A job's log is one bounded record in the metadata store. |
| [dashboard](dashboard.md) | The server reduces a job's records to the points of a plot. |
| [launching](launching.md) | A supervisor of its own starts, restarts and stops a cluster's processes. |
| [deployment](deployment.md) | trimtab ships as a wheel that is linked with Zig, an image and a Helm chart. |
| [safe-defaults](safe-defaults.md) | A cluster remembers its flags, and a protection is dropped only by a flag that says so. |
| [tokens-only-over-tls](tokens-only-over-tls.md) | A client learns the pool's authority from an answer that is signed with its token. |

## Testing

| Entry | Decision |
|---|---|
| [fault-testing](fault-testing.md) | A simulator with one runtime for each process, and the bugs that it found. |
| [one-fault-rig](one-fault-rig.md) | All real faults go through the rig in `audit/`. |
| [audit-of-faults-within-a-step](audit-of-faults-within-a-step.md) | The audit draws jobs and unequal hosts, and lets several faults fall inside one step. |
| [tests-replaced](tests-replaced.md) | Each fault test that was replaced or removed, and what covers its promise. |
| [testing-against-the-old-version](testing-against-the-old-version.md) | The test of a fix must fail on the version before it. |
| [ordering-the-python-tests](ordering-the-python-tests.md) | Slow files begin first, and the longest are divided to fill the end. |
| [checking-the-tools](checking-the-tools.md) | The test script, the timeline and the benchmarks were themselves checked. |
| [timing-the-peers](timing-the-peers.md) | The peers get bfloat16 where the processor has it, and their best layout of ranks. |

## The shape of the code

| Entry | Decision |
|---|---|
| [fewer-parts](fewer-parts.md) | Crates follow ideas and not a size, and twelve job keys went. |
| [coordinator-state](coordinator-state.md) | The leader's state has one owner, with events going in and orders coming out. |
| [coordinator-layers](coordinator-layers.md) | The coordinator's decisions, tasks and API are three layers, which import in one direction. |
| [build-time](build-time.md) | Optimise each function once, and let the crates that no token passes through share their generic code. |
| [crates-and-names](crates-and-names.md) | Names are the field's own. **Partly gone:** that split into crates, and the coordinator's one lock. |
| [how-much-code](how-much-code.md) | How lines are counted, and why there came to be more. |

## Bugs

Each entry says how a bug showed, its cause, its fix, its test and what the fix cost. Those that are open are among [the known issues](../README.md#known-issues).

| Ids | What went wrong |
|---|---|
| [A2](bug-a2-expected-hosts.md) | Most ways to start a pool did not say how many hosts to expect. |
| [A4](bug-a4-restored-folders-vote.md) | Hosts with restored folders voted. |
| [A7](bug-a7-a-leader-without-hosts.md) | A leader that was cut off from the hosts, but not from the store, led for ever. |
| [A8](bug-a8-store-and-one-host.md) | Losing the store and one host stopped a job on two hosts until an operator came. |
| [A9](bug-a9-restore-while-archiving.md) | `restore` failed when the job was archived again meanwhile. **Gone:** its fix, since the archive is [append-only](append-only-archive.md). |
| [A10](bug-a10-unsaved-revocation-shown.md) | The list of users showed a revocation that was not stored. |
| [A11](bug-a11-lost-while-catching-up.md) | A whole job was reported as lost for a moment after the store had gone back. |
| [C1, C5](bug-c1-c5-copied-clusters.md) | A copy of a cluster's folder was that cluster, and a folder without its layout was not. |
| [C2](bug-c2-token-to-a-squatter.md) | A command sent the administrator's token to whoever listened on the cluster's port. |
| [C3](bug-c3-prepare-overwrites-on-s3.md) | `data prepare` to S3 overwrote the user's objects, and could ruin a finished data set. |
| [C4](bug-c4-data-that-has-moved.md) | No command could read a folder whose data had moved. |
| [C6](bug-c6-tensorboard-keeps-its-file.md) | A `tensorboard` that failed destroyed the event file of the run before. |
| [C7](bug-c7-pids-of-another-namespace.md) | `cluster down` signalled the pids of another namespace. |
| [C8](bug-c8-not-utf8.md) | Text that was not UTF-8 was silently replaced with U+FFFD. |
| [C9](bug-c9-parquet-key-order.md) | Conversations from Parquet had their keys sorted. |
| [C10](bug-c10-space-at-each-cut.md) | A tokenizer in the style of Llama 2 got a space every 64 KiB. |
| [C11](bug-c11-bos-in-exports.md) | An export's tokenizer began every prompt with a token that training never saw. |
| [C12](bug-c12-end-of-turn.md) | With OLMo 3's chat template, the end of every answer but the last had no loss. |
| [C13](bug-c13-templates-as-in-python.md) | Chat templates were rendered otherwise than by transformers. |
| [C14](bug-c14-followers-of-a-run.md) | A follower that was behind when a `run` ended never got the rest. |
| [C15](bug-c15-repeating-a-fork.md) | Once its parent had trained on, a fork's own command made a second fork. |
| [C16](bug-c16-mlflow-and-changed-keys.md) | The MLflow tracker could never be started again once a key such as `hosts` had changed. |
| [C17](bug-c17-fork-on-one-host.md) | `fork --hosts 1` in the folder of a `run` waited for ever. |
| [C18](bug-c18-damaged-input.md) | Damaged input files were passed over or taken in without a word. |
| [C19](bug-c19-resume-while-s3-is-down.md) | `run` could not resume while the S3 server was down, although the cache was full. |
| [C20](bug-c20-the-speed-of-a-fork.md) | `status` and the dashboard overstated the speed of a fork with a larger batch. |
| [D1, G1, G5](bug-d1-g1-g5-equal-files.md) | A host removed both copies of a file that the saved step still needed. |
| [D2, D2b](bug-d2-copies-in-one-rack.md) | After a rack had been away, a running job kept both copies in the other rack for good. |
| [D3, D7, K2](bug-d3-d7-k2-whose-a-folder-is.md) | Nothing said whose a folder was. |
| [D4, X5](bug-d4-x5-delete-by-id.md) | `delete` deleted another job when one job's id was another's name. |
| [D5](bug-d5-delete-before-the-archive.md) | A job that was deleted soon after it ended was in neither the pool nor the archive. |
| [D6](bug-d6-a-pool-behind-the-archive.md) | A pool that was behind destroyed the newer archive of the same job. **Gone:** its fix, since the archive is [append-only](append-only-archive.md). |
| [D8](bug-d8-drain-during-an-import.md) | `drain` let hosts go that had every copy of a restore in progress. |
| [D9](bug-d9-kept-step-with-a-log.md) | A kept step with a gradient log was garbage collected while two hosts were late. |
| [D10](bug-d10-keep-every-raised.md) | Raising `save.keep_every` removed the newest step that the old value had kept. |
| [D11](bug-d11-restore-puts-files-back.md) | `trimtab restore` of a job with lost files reported success and restored nothing. |
| [D12](bug-d12-page-cache.md) | `verify` and the scrubber read the page cache, and passed a copy that was damaged on the disk. |
| [D13](bug-d13-a-gap-in-the-history.md) | A job that had lost one file of its history could be neither archived nor forked. |
| [D14](bug-d14-disk-that-cannot-sync.md) | Manifests and history were never copied off a disk that could be read but not synced. |
| [D15](bug-d15-surplus-copies.md) | A rolling restart filled the disks with surplus copies for good. |
| [D16](bug-d16-the-id-of-a-failed-restore.md) | A job that took the id of a failed restore was stuck. |
| [D17](bug-d17-submitting-a-fork-again.md) | No fork could be submitted again, so a restored one could not be pointed at its data. |
| [D18](bug-d18-delete-in-a-stopped-folder.md) | `delete` in a stopped folder freed nothing. |
| [G2](bug-g2-lull-without-a-microbatch.md) | A job with a gradient log deadlocked when a slow group of hosts got no microbatch. |
| [G3, G4](bug-g3-g4-long-entries.md) | With a gradient log and a high `save.every`, a large job never saved a step. |
| [K1](bug-k1-late-removal.md) | A late removal took the files of a fork that was confirmed. |
| [K2](bug-k2-restore-and-power-cut.md) | Files that a restore has put back are lost in a power cut (narrowed, and then closed by refusing it). |
| [K3](bug-k3-recent-backup-of-a-member.md) | A backup of an etcd member's last two seconds could vote (fixed for folders; single files remain). |
| [K4](bug-k4-only-256-jobs.md) | Only the 256 newest jobs were remembered when the store was lost. |
| [K5](bug-k5-lines-of-an-unsaved-step.md) | A job's log showed what an unsaved step had printed. |
| [K6](bug-k6-a-lossy-host.md) | A host that lost a quarter of its packets could stall a job for 40 s. |
| [K7](bug-k7-checks-that-excused-too-much.md) | Two checks of the audit excused what they should find. |
| [K8](bug-k8-fault-tests-in-one-group.md) | Some fault tests no longer exercised what they were written for. |
| [K9](bug-k9-memory-of-a-killed-process.md) | A killed job's memory was not counted while a hung mount kept it. |
| [K10](bug-k10-loss-above-an-auxiliary-loss.md) | Held-out loss is up to 3% above that of an auxiliary loss. |
| [K11](bug-k11-one-wrong-result.md) | A processor that computes wrongly can get a wrong step saved. |
| [K12](bug-k12-tests-train-on-the-journal.md) | Nine Python tests trained on the journal, so each new entry changed their workload. |
| [K13](bug-k13-verdicts-for-older-commits.md) | The documents contradicted each other, and called broken promises held. |
| [L1, L5, L9](bug-l1-l5-l9-which-hosts-suit-a-job.md) | Which hosts suit a job was decided in several places, and partly for the whole pool. |
| [L2](bug-l2-a-dropped-report.md) | A job that printed hung for good after a short pause of the server. |
| [L3](bug-l3-a-large-job-starves.md) | A large job starved among smaller jobs with slow steps. |
| [L4](bug-l4-preempted-before-a-saved-step.md) | Jobs that needed over 30 minutes to save a step preempted each other for ever. |
| [L6](bug-l6-a-python-that-does-not-start.md) | A host whose Python did not start stalled a PyTorch job for good. |
| [L7](bug-l7-wiped-host-has-no-vote.md) | After a wipe, losing the store and one host stopped the job until an operator came. |
| [L8](bug-l8-data-on-a-few-hosts.md) | A job whose data was on a few hosts of many never found them. |
| [L10](bug-l10-one-host-keeps-killing.md) | A PyTorch job failed because one machine kept killing its process. |
| [L11](bug-l11-a-lost-host-waits-for-another-job.md) | A job that could not shrink waited minutes for a lost host. |
| [L12](bug-l12-a-bystander-is-set-aside.md) | A healthy host was set aside in place of the sick one, which the job then had to use. |
| [L13](bug-l13-long-steps.md) | With steps of several seconds, a slow part or a dead link uses up the 30 s. |
| [L14](bug-l14-a-link-narrow-from-the-start.md) | A narrow link to a host that only kept copies was never found if it was narrow from the job's start. |
| [L15](bug-l15-founding-member-killed.md) | Killing the member that began a new store wedged the pool. |
| [L16](bug-l16-clock-set-back.md) | After the clock was set back, etcd's members took their own disks for copies. |
| [L17](bug-l17-blamed-for-a-shared-slowdown.md) | A healthy machine was left out when all hosts slowed down alike. |
| [L18](bug-l18-the-time-without-experts.md) | `status` understated how long experts were out of service. |
| [N1, N2, N3](bug-n1-n2-n3-outside-the-fault-model.md) | Histories in which no leader can see that the store went back. |
| [N4, N200](bug-n4-n200-drain-without-a-quorum.md) | A drain that was given without a quorum was in the store alone. |
| [N5](bug-n5-late-commit.md) | A late commit added a step to a paused job. |
| [N6](bug-n6-healed-processor-stays-out.md) | A healed host stayed out if all machines had become slower meanwhile. |
| [N11](bug-n11-changing-places-with-a-full-disk.md) | A job that had filled its disks took another job's hosts, and that job was moved onto the full disks. |
| [N12](bug-n12-disks-slow-alike.md) | When all disks were slow alike, the host with the most to write was set aside. |
| [N20](bug-n20-hosts-that-joined-after-a-backup.md) | Restored hosts answered for those that had joined after the backup. |
| [N40](bug-n40-json-of-a-model-folder.md) | A model folder's JSON could take gigabytes of a server's memory. |
| [N42](bug-n42-orders-fill-the-store.md) | A stream of orders could fill etcd with revisions of the register. |
| [N60, N61, N62](bug-n60-n61-n62-more-that-happens-late.md) | Three more things that a model does late were trained wrongly. |
| [N70](bug-n70-the-disk-estimate-after-a-loss.md) | The disk estimate after the loss of a host took all shares to be equal. |
| [N71](bug-n71-unwitnessed-commit-hides-the-job.md) | A job had no status if the disks filled during its commit. |
| [N80](bug-n80-export-of-lost-weights.md) | An export of lost shards waited for a minute, and blamed the connection. |
| [N81](bug-n81-a-step-after-a-second-pause.md) | A step was adopted after `pause` had answered. |
| [N82](bug-n82-a-late-attempt.md) | An attempt that its client had given up undid a later pause. |
| [N100](bug-n100-one-disk-as-a-quorum.md) | One old disk answered for a pool that had been mostly down. |
| [N101](bug-n101-an-order-that-changes-nothing.md) | An order without an answer undid a later one that seemed to change nothing. |
| [N102](bug-n102-older-arithmetic-and-a-lost-store.md) | A job with older arithmetic had no status for good once the store was lost. |
| [N103](bug-n103-refused-revisions-outrank.md) | Revisions that one disk took outranked a later, confirmed one. |
| [N110](bug-n110-an-unmarked-folder-of-another-pool.md) | A folder that an earlier version wrote for another pool was taken for this pool's. |
| [N111](bug-n111-delete-while-hosts-are-away.md) | In a pool with an archive, a job could not be deleted while its hosts were away. |
| [N120](bug-n120-a-small-disk-in-another-rack.md) | A small disk in another rack ended a job's generation every few seconds, for good. |
| [N121](bug-n121-kept-step-not-archived.md) | A kept step was not archived if `save.keep_every` was raised first. |
| [N122](bug-n122-job-list-on-a-full-disk.md) | A disk at its `--disk-mib` refused the register's list of jobs. |
| [N123](bug-n123-history-too-long-to-send.md) | A file of the history above 2 GiB was taken for a cut link. |
| [N124](bug-n124-rack-lost-as-another-returns.md) | A job was lost with its rack during the first seconds after another rack had returned. |
| [N130](bug-n130-muon-small-gradients.md) | Muon's updates were still made of rounding where gradients are very small. |
| [N131](bug-n131-own-optimizer-rounding.md) | Muon as a model's own optimizer still got gradients that were rounded for AdamW. |
| [N132](bug-n132-hindered-steering-without-spill.md) | Without spill, hosts were not level if steering was hindered. |
| [N133](bug-n133-null-keys-and-reasoning.md) | Null keys and reasoning reached a chat template otherwise than in transformers. |
| [N140](bug-n140-header-of-a-model.md) | The header of a weights file could take 6 GB of a server's memory. |
| [N141](bug-n141-a-flood-of-orders.md) | One user's orders held up every other user's orders and starts. |
| [N142](bug-n142-failed-forks.md) | Forks that failed while a host was away made the register grow without bound. |
| [N143](bug-n143-logs-in-the-store.md) | Jobs' logs reached the metadata store past its limits. |
| [N144, N145](bug-n144-n145-refusals-of-hosts.md) | A host's refusal tells of files outside the data roots. |
| [N150](bug-n150-old-job-with-groups-could-not-be-forked.md) | A job with DeepSeek-V2's routing that `4fcd48e` saved could not be forked. |
| [N151](bug-n151-gradient-rounded-by-its-neighbour.md) | A small tensor's gradient was rounded by the size of its neighbour's. |
| [N152](bug-n152-global-set-in-some-steps.md) | A global variable that only some steps set was accepted. |
| [N153](bug-n153-guard-stopped-a-weight-that-few-tokens-use.md) | The guard stopped a model whose weight only some tokens use. |
| [N154](bug-n154-loss-divided-by-the-batchs-targets.md) | A loss that is divided by its batch's targets was trained with each chunk's. |
| [N155](bug-n155-what-the-trial-does-not-reach.md) | What began after the trial's steps, or hid from the guard, was trained wrongly. |
| [N170](bug-n170-the-wrong-server-leads.md) | A server that lacked hosts which a job needed led for as long as the cut lasted. |
| [N171](bug-n171-a-new-leader-dates-the-fault.md) | After a change of leader, `serving_seconds` left out the time that the change took. |
| [N201, N361](bug-n201-own-damaged-folder-refused.md) | A pool refused its own host if that had no sound identity and a damaged revision. |
| [N240](bug-n240-a-long-log-failed-the-job.md) | A list that passes append to failed the job when it passed 1,024 items. |
| [N241](bug-n241-what-no-check-sees.md) | A model that mixes sequences only where no check looks is still trained wrongly. |
| [N242](bug-n242-estimate-of-an-own-models-bytes.md) | The plan left out the finer sums of a user's own model. |
| [N260](bug-n260-tiny-gradients.md) | Tiny gradients were still rounded away where the optimizer scales them up. |
| [N261](bug-n261-tiny-steps-without-spill.md) | Without spill, hosts were not level if a step had too few tokens to steer by. |
| [N262](bug-n262-text-in-templates.md) | A chat template treated some text otherwise than Python does. |
| [N263](bug-n263-tokens-and-templates-of-a-tokenizer.md) | A tokenizer's template for tools, and most of its special tokens, were ignored. |
| [N264](bug-n264-rare-values-in-templates.md) | A chat template still gave another text than in Python. |
| [N265](bug-n265-gradients-below-the-floor.md) | Muon magnified the rounding of gradients that are near the floor. |
| [N300](bug-n300-a-late-swap.md) | An earlier leader's order could reach the store after a later one was confirmed. |
| [N301, N302](bug-n301-n302-what-failed-requests-left.md) | Failed forks and refused submissions left keys behind without bound. |
| [N320](bug-n320-a-step-that-was-given-up.md) | A job was lost to the commit of a step that had been given up. |
| [N321](bug-n321-drains-that-came-back.md) | Drains came back or were undone after the fixes of N4 and N103. |
| [N322](bug-n322-no-fast-third-disk.md) | A job on two hosts is slow if every other disk is. |
| [N323](bug-n323-late-removal-of-an-adopted-step.md) | A late removal took the files of a step that the next leader had adopted. |
| [N340](bug-n340-a-name-that-moves.md) | A late `cancel NAME` cancelled another job. |
| [N341](bug-n341-a-starved-cancel.md) | An owner could starve the `cancel` of an administrator on a slow link. |
| [N342](bug-n342-refused-jobs-are-remembered.md) | Refused submissions took the leader's memory without bound. |
| [N343](bug-n343-no-sequencer.md) | A late attempt without a sequencer can undo a later order (narrowed; the rest cannot be fixed). |
| [N360](bug-n360-a-late-swap-before-the-witness.md) | An order that found its job unwitnessed did not stop an earlier leader's swap. |
| [N380](bug-n380-state-in-a-class.md) | State in a class, a slot or a function's first attribute was trained wrongly. |
| [N381 and N382](bug-n381-n382-what-the-checks-of-each-step-missed.md) | The checks of each step missed late mixing of the experts' output, and a shared trust ratio. |
| [N383](bug-n383-an-expert-that-uses-no-weight.md) | The weights of an expert that used none of them were decayed. |
| [N384 and N385](bug-n384-n385-correct-models-that-were-stopped.md) | The guards stopped a model with a growing set, and one that samples. |
| [N400 and N401](bug-n400-n401-needless-changes-of-leader.md) | A host that died or lost packets changed the leader. |
| [N402](bug-n402-standing-still-for-disks-that-are-slow-alike.md) | Healthy hosts were left out when a job stood still for disks that were slow alike. |
| [N420](bug-n420-tiny-partitions-without-spill.md) | Without spill, hosts were not level if a partition had too few tokens to steer by. |
| [N421](bug-n421-more-text-and-tokens-in-templates.md) | A chat template still differed from transformers in a few filters and tokens. |
| [N440, N441 and N442](bug-n440-a-step-that-was-given-up-comes-back.md) | A step that had been given up came back. |
| [N460](bug-n460-hosts-during-a-rebuild.md) | `hosts` shows a drained host as idle while a lost store waits to be rebuilt. |
| [N461](bug-n461-two-faults-and-two-pauses.md) | A PyTorch job saved nothing for 30.8 s after two faults at once. |
| [N480](bug-n480-the-benchmark-of-a-long-history.md) | The benchmark of a long history waited for ever. |
| [N482](bug-n482-a-slow-host-while-a-model-loads.md) | A job waited for a slow host that was loading its PyTorch model. |
| [N483](bug-n483-the-queue-lists-an-unconfirmed-job.md) | The queue lists a job whose submission no disk holds. |
| [N500, N640, N641](bug-n500-small-weights-that-no-key-announces.md) | Muon was fed rounding by small weights that no key announces. |
| [N501](bug-n501-plain-pytorch-differs-from-itself.md) | Two differences from plain PyTorch, which differs as much from itself. |
| [N520](bug-n520-member-exits-while-it-joins.md) | `trimtab etcd` exited if it could not reach the others while it joined. |
| [N521 and N522](bug-n521-n522-listings-of-hosts-in-backoff.md) | A job did not start while it needed a slow host in backoff. |
| [N523](bug-n523-an-early-save-set-the-pace.md) | A save that came early set a job's pace, and a healthy host was left out. |
| [N540, N541, N542](bug-n540-n541-n542-a-budget-for-the-store.md) | Users together could still fill the metadata store. |
| [N543](bug-n543-notes-without-bound.md) | Revoking users who do not exist took the leader's memory without bound. |
| [N544](bug-n544-a-link-during-a-look-up.md) | A link that appeared during a look-up told of folders outside the data roots. |
| [N545](bug-n545-another-pools-job-under-the-same-id.md) | Another pool's folder with no identity was admitted if its ids were this pool's. |
| [N546](bug-n546-room-that-is-never-freed.md) | Deleted jobs and revoked tokens keep their room in the store for good. |
| [N547](bug-n547-as-many-hosts-but-others.md) | A leader stayed although only a standby with as many hosts could run a job. |
| [N560 to N563](bug-n560-more-ways-back-for-a-step-that-was-given-up.md) | Four more ways to lose a job to a step that had been given up. |
| [N564 and N565](bug-n564-n565-a-function-in-a-class-and-a-zero-expert.md) | A class's function could be replaced unseen, and an expert that returns zeros was refused. |
| [N566](bug-n566-a-host-that-thaws-changes-the-leader.md) | A host that thawed could change the leader. |
| [N580](bug-n580-a-flipped-bit-in-etcd.md) | One flipped bit on one etcd member gave a job other weights. |
| [N581](bug-n581-a-deleted-job-blocks-a-drain.md) | A deleted job kept hosts from being drained for good. |
| [N582, N583](bug-n582-n583-orders-judged-on-a-view.md) | `delete`, `pause` and `cancel` were judged on a view of the job. |
| [N584](bug-n584-a-forks-first-step.md) | A fork lost the kept step that it had started from. |
| [N585](bug-n585-a-drain-that-was-undone-meanwhile.md) | `drain` let hosts go that had every copy of a job. |
| [N586](bug-n586-a-standby-after-a-shrink.md) | After a pool had shrunk, the next leader waited for the forgotten hosts. |
| [N587, N588](bug-n587-n588-which-job-the-archive-has.md) | The archive took different jobs for one. |
| [N589, N590](bug-n589-n590-an-archive-that-hangs.md) | An archive whose mount hung took the API down, and kept deleted jobs on the disks. |
| [N591](bug-n591-a-fork-with-more-copies.md) | A fork was confirmed with fewer copies than it had asked for. |
| [N592](bug-n592-a-job-that-no-longer-fits.md) | A job was refused for the disk space that it had taken itself. |
| [N593, N594](bug-n593-n594-an-id-with-later-files.md) | A restored job or a fork had no status for good. |
| [N595](bug-n595-a-key-that-earlier-hosts-reject.md) | A new job key broke a rolling upgrade. |
| [N596](bug-n596-forgetting-a-host-that-has-just-stopped.md) | `drain --forget` refused a host that had just been stopped. |
| [N597](bug-n597-a-job-at-rest-on-a-step-that-was-saved-twice.md) | A job at rest lost a step that had been saved twice. |
| [N598](bug-n598-a-damaged-shard-of-an-uncommitted-step.md) | A damaged shard of a step that was never committed left a job without a status. |
| [N599](bug-n599-syncs-of-ten-seconds.md) | A job waited while the hosts with both copies of a file took 8 to 18 s for a sync. |
| [N600](bug-n600-bias-under-fsdp.md) | Under FSDP, `steer` lost a bias that its class keeps in a parameter. |
| [N601](bug-n601-ambiguous-init-folders.md) | `init.path` loaded another model than transformers does. |
| [N602](bug-n602-tokens-beside-the-tokenizer.md) | `data prepare` ignored tokens that only the files beside a `tokenizer.json` declare. |
| [N603](bug-n603-warnings-in-python.md) | The Python package threw away the program's warnings. |
| [N604](bug-n604-tokenizer-of-qwen-exports.md) | The export of a Qwen3.5 job tokenized otherwise than its data. |
| [N605](bug-n605-long-downloads.md) | A download of over a minute was not retried, and one of over an hour could not end. |
| [N606](bug-n606-outage-in-a-listing.md) | `data prepare` gave up after 3 s if S3 went down while it listed a later source. |
| [N607](bug-n607-s3-after-a-fork.md) | `Batches` on S3 could not be read in a worker of a `DataLoader`. |
| [N608](bug-n608-odd-names-of-metrics.md) | Some valid names of metrics broke the MLflow tracker and the page that compares jobs. |
| [N609](bug-n609-body-of-a-405.md) | A 405 answer had no body. |
| [N610](bug-n610-long-download-of-a-running-job.md) | The download of a running job's newest step could not go on in another connection. |
| [N620](bug-n620-a-failed-slurm-node.md) | On Slurm, a host whose machine failed was never started again. |
| [N621, N622](bug-n621-n622-a-start-without-one-machine.md) | One dead machine kept a pool from starting. |
| [N623](bug-n623-a-setting-that-etcd-rejects.md) | A setting that etcd rejects made every member give up its disk. |
| [N624](bug-n624-members-that-are-no-longer-listed.md) | Members that were taken out of `--members` kept their votes. |
| [N626, N627](bug-n626-n627-a-stopped-cluster-on-a-full-disk.md) | A stopped cluster on a full disk could not be read or freed. |
| [N628](bug-n628-run-after-delete.md) | After `delete`, the folder of a `run` took no job again. |
| [N629, N630](bug-n629-n630-the-line-of-an-order.md) | A job's log lost the line that says who gave an order. |
| [N642](bug-n642-unlike-tensors-share-a-block.md) | Muon was fed rounding where two unlike tensors of an own model shared a block. |
| [N660 to N662](bug-n660-a-step-that-was-passed-over.md) | A job was lost to a step that had been passed over without a fence. |
| [N663](bug-n663-no-status-on-full-disks-after-a-restart.md) | With full disks, a restart of the server left a stalled job without a status. |
| [N664](bug-n664-a-job-that-waits-for-its-saved-step-is-not-fenced.md) | A job that waits for its saved step could still be lost to a step that was passed over. |
| [N665](bug-n665-a-step-that-a-resume-gave-up-comes-back.md) | A step that `resume` gave up came back with an old store. |
| [N680](bug-n680-a-replaced-function.md) | A pass could replace a global function, a `partial`, a property or `__call__` unseen. |
| [N681](bug-n681-changes-that-nothing-reads.md) | Sound models failed for a change that no later pass reads. |
| [N682](bug-n682-templates-that-abort-or-hang.md) | Some templates aborted `data prepare`, or took very long. |
| [N683](bug-n683-an-earlier-job-that-replaces-an-object.md) | A sound job of an earlier release failed after the upgrade if it replaced an object. |
| [N684](bug-n684-a-global-module.md) | The guard did not look into a global `nn.Module`. |
| [N700, N701](bug-n700-n701-etcd-settings-and-the-check-of-a-disk.md) | The operator's etcd settings reached the check of a disk. |
| [N702, N703](bug-n702-n703-a-released-host.md) | A released host took another's machine. |
| [N710](bug-n710-null-in-place-of-a-default.md) | A null in `config.json` was read as the class's default. |
| [N711 and N712](bug-n711-n712-special-tokens-split-or-listed-twice.md) | Other tokens than in transformers, where special tokens are split or listed twice. |
| [N713](bug-n713-admitted-job-refused-for-its-init-folder.md) | After an upgrade, an admitted job was refused for its `init.path`. |
| [N720 and N721](bug-n720-n721-the-guard-in-earlier-jobs.md) | The guard in jobs that 27ee6b40 began. |
| [N722 and N724](bug-n722-n724-a-loaded-export.md) | A loaded export stopped at the wrong token, and lost its bias when it was saved. |
| [N723](bug-n723-a-class-that-computes-with-its-eos-token.md) | An export overwrote an `eos_token_id` that the model computes with. |
| [N725](bug-n725-rope-scaling-with-more-keys.md) | `init.path` passed over keys of `rope_scaling` that the job's model lacks. |
| [N726 and N733](bug-n726-n733-steering-that-was-removed-or-left-empty.md) | `train()` removed `steer` from a loaded model, and `to_empty` left its state uninitialised. |
| [N727 and N732](bug-n727-n732-tokens-unlike-those-of-transformers.md) | `data prepare` gave other tokens than transformers for Llama 2's layout, and in long Chinese documents. |
| [N728](bug-n728-added-tokens-with-other-numbers.md) | `init.path` accepted data that gives the added tokens other numbers. |
| [N729](bug-n729-the-end-of-a-turn-in-an-export.md) | `generate` did not stop after conversations that were prepared with `--separator`. |
| [N730 and N731](bug-n730-n731-repeated-events-and-a-cluster-left-running.md) | TensorBoard repeated a job that was trained again, and a `Cluster` could be left running. |
| [N734](bug-n734-a-hidden-method-or-another-class.md) | A pass could give one of the model's modules another method or class unseen. |
| [N735](bug-n735-a-cut-within-a-token.md) | `data prepare` could cut a long document within a token. |
| [N736 and N737](bug-n736-n737-llamas-class-of-tokenizer.md) | Folders that name Llama's class of tokenizer. |
| [N738](bug-n738-an-added-item-that-experts-read.md) | An added item that only the experts read went unseen. |
| [N739 and N745](bug-n739-n745-steering-lost-between-calls.md) | Two more ways to lose what `steer` had set up. |
| [N741 and N742](bug-n741-n742-other-members-that-an-attribute-hides.md) | Other members that an attribute hides, and a method that is put back. |
| [N743 and N744](bug-n743-n744-tokens-that-are-spelled-or-declared.md) | An end of a turn that the template spells, and added tokens beside `tokenizer.json`. |
| [N750](bug-n750-a-nearly-full-disk-cost-etcd-its-majority.md) | A start on a nearly full disk cost etcd its majority. |
| [N751](bug-n751-lost-machines-and-a-start-without-its-backend.md) | With `control/live` lost, a start without `--on` took the hosts from their machines. |
| [N752, N753, N754](bug-n752-n753-n754-the-ballast-of-a-grown-etcd.md) | The ballast was too small once etcd had grown, or was gone after a restart. |
| [N755](bug-n755-a-lost-layout-and-a-start-without-host-disks.md) | With the layout lost, a start without `--host-disks` bound the pool to empty disks. |
| [N780](bug-n780-a-disk-with-more-to-do.md) | A disk that had more to do was left out while all syncs took seconds. |
| [N781](bug-n781-hosts-stay-with-a-deposed-leader.md) | Hosts stayed for seconds with a leader that had lost its lease. |
| [N782 and N783](bug-n782-n783-a-slow-host-hides-dead-links.md) | A slow host made dead links cost further restarts. |
| [N803, N804](bug-n803-n804-syncs-of-ten-seconds-by-two-more-routes.md) | A job still waited for two hosts whose syncs take 10 s. |
| [N805, N806](bug-n805-n806-the-leader-and-a-jobs-files.md) | The choice of a leader ignored where a job's files are. |
| [N810](bug-n810-a-new-host-takes-anothers-room.md) | A new host took the room of a host that is bound to its machine. |
| [N811](bug-n811-kept-steps-behind-a-lost-one.md) | Whole kept steps could not be read once the job's newest step was lost. |
| [N812, N813](bug-n812-n813-an-own-model-is-submitted-again.md) | A job with its own model could not be submitted again. |
| [N814, N815](bug-n814-n815-a-restored-job-and-the-pools-rules.md) | A restored job did not keep its new pool's rules. |
| [N816](bug-n816-a-fork-of-a-damaged-record.md) | A fork took over the damage of its parent's record. |
| [N817](bug-n817-an-earlier-releases-fork-command.md) | A `fork` command of the last release no longer found its fork. |
| [N818](bug-n818-a-data-root-that-hangs.md) | A server did not start while the mount of a data root hung or failed. |
| [N819, N820](bug-n819-n820-steps-without-a-submission.md) | The steps of a job that had lost its submission were not safe. |
| [N821](bug-n821-a-deletion-that-the-folder-missed.md) | The folder of a `run` took no other job if an earlier release had deleted its own. |
| [N822](bug-n822-two-pools-remove-each-others-files.md) | Two pools that deleted one job at once left the archive without it. **Gone:** its fix, since the archive is [append-only](append-only-archive.md). |
| [N823](bug-n823-a-copy-with-links-to-the-disks.md) | A copy of a cluster shared the disks that its links led to. |
| [N824](bug-n824-disks-that-cannot-sync.md) | Jobs were called lost while their disks only refused to sync. |
| [N825](bug-n825-kept-steps-behind-a-lost-manifest-are-not-repaired.md) | The kept steps behind a lost manifest were never repaired. |
| [N826](bug-n826-kept-steps-behind-a-damaged-manifest.md) | Kept steps could not be read if every copy of the newest manifest was damaged. |
| [N827](bug-n827-an-index-that-is-written-late.md) | An index that was written late replaced another pool's, with its kept steps. **Gone:** its fix, since the archive is [append-only](append-only-archive.md). |
| [N828](bug-n828-a-kept-step-that-no-file-proves.md) | A job hung for good if a kept step was the newest that was left of it. |
| [N830](bug-n830-a-restore-overwrites-the-archived-path.md) | A restore under other data roots overwrote the archived path of the job's data. |
| [N831](bug-n831-another-user-claims-a-lost-job.md) | Any user who knew its job file could take a job that had lost its submission. |
| [N840](bug-n840-a-late-resume-removes-new-files.md) | A late `resume` removed the files of a running job. |
| [N841](bug-n841-a-start-without-its-backend.md) | A start without `--on` took the hosts from their machines. |
| [N842](bug-n842-expected-hosts-after-growth.md) | A server that restarted after the pool had grown expected too few hosts. |
| [N843, N844](bug-n843-n844-hosts-without-a-disk.md) | A pool waited for hosts that had no disk. |
| [N845](bug-n845-a-disk-returns-with-a-step-that-was-given-up.md) | A disk that returned with a part of a lost step stalled a healthy job. |
| [N846](bug-n846-a-link-to-etcds-data.md) | The check of an etcd member's disk ran on the disk itself, through a link. |
| [N847](bug-n847-the-machines-of-a-pool-that-lost-control.md) | After `control/` was lost, hosts started on other machines. |
| [N848](bug-n848-a-pool-with-many-files.md) | With a quarter of a million files, repair stopped and the leader lost its hosts. |
| [N849](bug-n849-a-fork-takes-the-id-of-a-lost-job.md) | A fork could take the id of a job that waited to be submitted again. |
| [N851 to N853](bug-n851-n852-n853-a-lost-step-returns.md) | More ways in which a lost step returned and harmed the job. |
| [N854](bug-n854-a-run-that-no-revision-can-end.md) | A job that was running when the disks filled up had no status after a restart. |
| [N855](bug-n855-the-id-of-a-lost-job-while-hosts-are-away.md) | Another job took the id of a lost job while the hosts with its manifests were away. |
| [N856](bug-n856-a-log-without-any-copy.md) | A finished job's log that had lost both copies was never copied again. |
| [N857, N858](bug-n857-n858-kept-steps-and-a-restore-after-a-loss.md) | The fix of N851 could cost a job a kept step, or its newest one. |
| [N859, N890](bug-n859-n890-a-restore-while-hosts-are-away.md) | A restore while the hosts with a lost job's newest step are away. |
| [N860](bug-n860-headers-beyond-their-limit.md) | A server answered requests whose headers were over the limit of 32 KiB. |
| [N861](bug-n861-batches-of-a-fork.md) | `Batches` refused the job file of a fork. |
| [N862](bug-n862-a-host-with-many-files-misses-its-heartbeats.md) | A host with many files missed its heartbeats. |
| [N863](bug-n863-two-requests-for-recovery.md) | The second of two `recover-etcd` commands reported a majority that did not exist. |
| [N864](bug-n864-a-run-dropped-the-archive.md) | `trimtab run` in a pool's folder turned its archive off. |
| [N865](bug-n865-stale-seals-on-a-full-disk.md) | An etcd member on a full disk stopped renewing its seals. |
| [N866](bug-n866-a-step-in-doubt-with-many-records.md) | With `save.every` over 128, a step in doubt was never computed again. |
| [N891](bug-n891-a-forget-that-gives-the-quorum.md) | The `forget` that gave a leader its quorum could get 503. |
| [N900](bug-n900-a-long-task-that-keeps-failing.md) | `delete` never ended while the archive's server was down. |
| [N901](bug-n901-disks-that-fill-up-one-after-another.md) | A job had no status after a restart if the disks had filled up one after another. |
| [N920](bug-n920-a-model-that-starves-its-own-host.md) | A healthy host was left out because the model that it loaded had many threads. |
| [N921](bug-n921-a-finished-job-with-too-many-copies.md) | A finished job that asked for more copies than the pool had hosts kept all of them from being drained. |
| [N922](bug-n922-witnesses-whose-syncs-take-ten-seconds.md) | A new leader never heard a witness whose syncs took 10 s. |
| [N940, N941](bug-n940-n941-an-archive-writer-that-stops-for-long.md) | An archive's writer that stopped for ten minutes could take another pool's data. **Gone:** its fix, since the archive is [append-only](append-only-archive.md). |
| [N942](bug-n942-a-lost-job-whose-owner-is-not-known.md) | Any user could take a lost job whose owner was not listed, and `fork` did not ask. |
| [N943, N955](bug-n943-listings-that-pile-up.md) | With very many files, listings piled up and forks never ended. |
| [N944, N954](bug-n944-n954-a-fork-that-is-lost-at-once.md) | A fork that lost its submission early lost its first step. |
| [N945](bug-n945-a-copy-whose-original-was-moved.md) | A copy of a cluster took the disks of an original that had been moved. |
| [N946, N947](bug-n946-n947-lines-that-a-log-lacked.md) | A job's log lacked who had submitted it, and its copies stayed behind. |
| [N949](bug-n949-a-restore-in-a-smaller-pool.md) | A job could not be restored in a pool with fewer hosts than its copies. |
| [N950](bug-n950-an-archived-file-that-gives-errors.md) | An archived file that gave read errors was never replaced. |
| [N951, N953](bug-n951-n953-one-damaged-file-in-an-archive.md) | One damaged file put a whole archived job out of reach. |
| [N952](bug-n952-an-archive-behind-a-slow-link.md) | Over a slow link to S3 a job was never archived. |
| [N960](bug-n960-dropout-that-was-off.md) | Dropout within TorchScript was off in training. |
| [N961 and N962](bug-n961-n962-torchscript-and-call-impl.md) | The guard saw no change within TorchScript, or to `_call_impl`. |
| [N963](bug-n963-a-model-that-reads-its-bias.md) | A model that logged its routers' bias got zeros. |
| [N964](bug-n964-rows-that-rounding-ruins.md) | The exchange ruined rows that carry an id or a position. |
| [N965](bug-n965-tables-in-model-args.md) | `model()` got other tables than the user gave. |
| [N966](bug-n966-a-cached-value-that-changes.md) | A cached property's value was never judged. |
| [N967](bug-n967-a-lost-job-of-an-earlier-version.md) | A lost job of an earlier version could not be submitted again. |
| [N968](bug-n968-three-false-causes.md) | Three sound models were refused with a false cause. |
| [N969](bug-n969-arguments-of-stacked-experts.md) | Stacked experts kept the arguments of their first call. |
| [N970](bug-n970-a-ranking-for-a-metric.md) | A router's occasional `max` was taken for its choice. |
| [N971](bug-n971-long-numbers-and-other-classes.md) | `data prepare` differed from transformers in long numbers, and for four more classes. |
| [N972](bug-n972-a-switch-that-is-put-back.md) | A switch on the experts that a pass put back was not stopped. |
| [N973](bug-n973-an-optimizer-that-reads-a-pass.md) | An optimizer read what the forward pass had left. |
| [N974](bug-n974-the-step-in-a-hook-of-stacked-experts.md) | `current_step()` was 0 in a hook on stacked experts. |
| [N975](bug-n975-megatrons-cached-indices.md) | `data prepare` took Megatron's cached indices for tokens. |
| [N976](bug-n976-gates-of-another-expert.md) | Gates that did not follow the choices. |
| [N977](bug-n977-a-view-of-a-weight.md) | A tensor that shared a weight's memory kept its first values. |
| [N978](bug-n978-a-cache-from-the-build.md) | A cache kept what the pass that built the model had put there. |
| [N979](bug-n979-rarer-classes-of-tokenizer.md) | Rarer classes of tokenizer split text otherwise than `data prepare` did. |
| [N980](bug-n980-types-whose-folders-name-a-wrong-class.md) | A Qwen3.5 folder got Qwen2's rules for splitting text. |
| [N981](bug-n981-stacked-experts-that-skip-idle-ones.md) | A job failed once an expert was idle, if its experts were told their counts. |
| [N982](bug-n982-which-views-of-a-weight-count.md) | A buffer beside a weight was refused, and a view that only evaluation reads was not. |
| [N983](bug-n983-random-buffers-in-the-parts-of-a-table.md) | A model was refused if the parts that it built from a table held random buffers. |
| [N984](bug-n984-frozen-statistics-and-memoised-schedules.md) | The trial of an optimizer crashed on a frozen dataclass, and refused a memoised schedule. |
| [N985](bug-n985-a-job-of-b61307be-is-submitted-again.md) | Some jobs of `b61307be` could not be submitted again, so a lost one's steps were out of reach. |
| [N986](bug-n986-a-cache-of-a-loaded-constant.md) | A cache of a constant parameter was refused with `init.path`. |
| [N987](bug-n987-a-hook-that-prints-the-step.md) | A hook on stacked experts is refused even if it only prints the step. |
| [N988](bug-n988-an-occasional-call-like-the-choice.md) | An occasional `topk` before a router's choice is taken for it. |
| [N989](bug-n989-a-view-within-a-numpy-array.md) | A view of a weight within a NumPy array or a `functools.partial` was not found. |
| [N990](bug-n990-other-disks-after-a-lost-layout.md) | With the layout lost, a wrong `--host-disks` bound the pool to empty disks. |
| [N991, N992](bug-n991-n992-a-run-in-a-pools-folder.md) | `trimtab run` in a pool's folder dropped its data roots, and did not archive its last step. |
| [N993, N994](bug-n993-n994-the-last-disk-with-room.md) | When only one disk had room, a job lost its status, and versions of its log filled that disk. |
| [N995, N996, N998](bug-n995-n996-n998-repair-that-cannot-succeed.md) | Repairs that could not succeed kept the repairer from making missing copies. |
| [N997](bug-n997-a-rebuild-in-quadratic-time.md) | The rebuild of a lost store took quadratic time in the number of jobs. |
| [N999](bug-n999-hung-reads-hold-up-a-pass.md) | A host whose reads hung held the repairer in one pass for minutes. |
| [N1000](bug-n1000-a-flood-of-reads-stopped-training.md) | A flood of reads stopped everyone's training. |
| [N1001](bug-n1001-a-renewed-certificate-was-never-read.md) | A certificate that was renewed in place was never read. |
| [N1002](bug-n1002-a-renewed-certificate-for-etcd-was-never-read.md) | A renewed certificate for etcd was never read. |
| [N1020, N1021](bug-n1020-n1021-a-lost-kept-step-ends-the-archiving.md) | One lost kept step ended a job's archiving, and a deletion then put its last step out of reach. |
| [N1022](bug-n1022-another-pools-step-is-taken-for-ones-own.md) | Kept steps were not archived if another pool had archived the job's last step. |
| [N1023](bug-n1023-a-server-that-regains-the-lead.md) | A server that regained the lead did not check the archive. |
| [N1024](bug-n1024-the-id-of-a-lost-job-whose-manifests-give-errors.md) | Another job took the id of a lost job while its manifests gave read errors. |
| [N1025](bug-n1025-an-export-of-a-damaged-record.md) | An export took its `config.json` from a damaged record. |
| [N1026](bug-n1026-a-resume-that-removed-nothing.md) | `resume` succeeded, and the job stayed stalled on the parts of its lost step. |
| [N1027](bug-n1027-old-marks-of-damage-give-up-a-step.md) | A whole step was given up because its files had once given read errors. |
| [N1041](bug-n1041-a-scan-that-hangs.md) | One hung scan kept a host from ever listing its files. |
| [N1042](bug-n1042-a-silent-connection-is-taken-for-damage.md) | `restore --skip-damaged` left out an intact file. |
| [N1060](bug-n1060-a-restore-in-a-pool-of-one-host.md) | A job that was restored in a pool of one host was lost at the next restart. |
| [N1061](bug-n1061-an-index-that-nothing-could-read.md) | A pool replaced a good index with one that nothing could read. |
| [N1062](bug-n1062-hard-links-to-a-moved-original.md) | A copy of hard links started once its original had been moved. |
| [N1070, N1071](bug-n1070-n1071-a-restored-job-that-waits.md) | A job that waited in the place of a lost one did not protect its next step, and could not be deleted. |
| [N1072](bug-n1072-missing-copies-starve-a-second-rack.md) | Missing copies that could not be made kept other jobs from a second rack. |
| [N1073, N1074](bug-n1073-n1074-a-kept-step-that-is-only-away.md) | A kept step that was only away was left out of the archive for good. |
| [N1075](bug-n1075-an-empty-table-changes-a-job.md) | Submitting a job again with an added empty table changed its arguments. |
| [N1080](bug-n1080-a-job-hops-between-disks-that-tire.md) | A job hopped between disks that are slow only under load. |
| [N1081](bug-n1081-a-flood-of-reads-of-a-finished-job.md) | A flood of reads of a finished job's last steps delayed other users. |
| [N1082](bug-n1082-a-rebuild-with-half-of-the-disks-slow.md) | A store was not rebuilt while half of the hosts had syncs of 10 s. |
| [N1160](bug-n1160-two-servers-with-one-id.md) | Two servers with one id took the lease from each other for ever. |
| [N1180, N1181](bug-n1180-n1181-two-more-queues-that-starve.md) | Copies that could not succeed held up those of a lost job, and the removal of surplus copies. |
| [N1182](bug-n1182-two-stores-at-once.md) | A server that is cut off together with its store goes on answering after that store has been replaced. |
| [N1183, N1184](bug-n1183-n1184-a-fork-while-history-is-away.md) | A fork that was made while some history was only away lacked it for good. |
| [N1185](bug-n1185-a-fork-while-disks-are-full.md) | `fork` said that data was lost when it could only not be stored. |
| [N1186](bug-n1186-a-full-disk-in-the-shares.md) | One full disk starved a job, while another user's job took all the good hosts. |
| [N1187, N1188](bug-n1187-n1188-quarantines-of-another-pool.md) | A restored job's marks confused the hosts of two pools. |
| [N1189](bug-n1189-a-new-leader-forgets-slow-hosts.md) | A new leader forgets which hosts were set aside as slow. |
| [N1190, N1191](bug-n1190-n1191-two-ways-into-the-reserve.md) | A pause, or a second submission, took a disk's whole reserve. |
| [N1192](bug-n1192-the-log-of-a-sought-step.md) | While a restored job waited for a later step, that step's snapshots and log were removed. |
| [N1193](bug-n1193-an-archive-that-was-never-marked.md) | A pool that has never marked its archive marks the bare mount point. **Gone:** its fix, since the archive is [append-only](append-only-archive.md). |
| [N1194](bug-n1194-kept-steps-on-fewer-hosts.md) | A job that asked for more hosts than there are kept its steps in the disks' reserve. |
| [N1195](bug-n1195-forwarding-to-an-old-address.md) | A server forwarded requests to the address in a lease that nobody renewed. |
| [N1196](bug-n1196-a-fork-whose-manifest-is-away.md) | A deleted parent's returning history was removed while the fork's manifest was away. |
| [N1197](bug-n1197-a-full-disk-that-no-job-tries.md) | A full disk still starved a job while a small job ran elsewhere. |
| [N1198](bug-n1198-one-disk-too-slow-to-bear.md) | A job bore a disk with syncs of 7 s because its other disk was faster. |
| [N1199](bug-n1199-forwarding-to-another-pool.md) | A standby that was cut off from etcd forwarded requests to another pool. |
| [N1260](bug-n1260-one-fault-counted-many-times.md) | One fault of a disk kept its rack without copies for over five minutes. |
| [N1261](bug-n1261-full-disks-that-a-third-job-holds.md) | A healthy job was moved onto full disks that a third job held. |
| [N1262, N1263](bug-n1262-n1263-two-slips-in-the-last-fixes.md) | Workers lacked a module, and a second submission could pass the limit on a job file. |
| [N1140, N1141](bug-n1140-n1141-history-that-is-only-away.md) | `delete` gave up history that was only away, and some gaps in the archive were never retried. |
| [N1142, N1143](bug-n1142-n1143-a-restore-that-the-hosts-cannot-take.md) | A restore that the hosts could not take gave no cause, and filled their disks. |
| [N1144](bug-n1144-whole-forms-hold-up-repair.md) | Storing the whole forms of a paused job held up all repair. |
| [N1145](bug-n1145-a-hung-listing-is-not-named.md) | A job that waited for a host whose listing hung did not name that host. |
| [N1146](bug-n1146-an-archived-folder-that-is-gone.md) | A job whose whole folder was gone from the archive was not archived again. |
| [N1147](bug-n1147-a-removal-that-arrives-late.md) | A removal from S3 that arrived after its retry took another pool's kept step. **Gone:** its fix, since the archive is [append-only](append-only-archive.md). |
| [N1120](bug-n1120-a-token-among-the-arguments.md) | `init.path` took a hand-written model's weights although an argument named another token. |
| [N1121](bug-n1121-run-and-an-earlier-trial.md) | `trimtab run` did not resume a job that an earlier trial had admitted. |
| [N1122, N1123](bug-n1122-n1123-forks-that-wait-or-share-a-name.md) | A fork waited for hosts that could not come, and forks that were made at once shared a name. |
| [N1124](bug-n1124-messages-and-tools-as-json-text.md) | `data prepare` took tools and messages that were JSON text for other things. |
| [N1125](bug-n1125-a-fork-with-other-code.md) | A fork that named other code trained its parent's. |
| [N1126](bug-n1126-wandb-and-an-open-run.md) | `to_wandb` logged into whatever run the process had open. |
| [N1127](bug-n1127-answers-that-nothing-closes.md) | With GLM's template, nothing that ends a tool call or an earlier answer had a loss. |
| [N1148](bug-n1148-the-archive-is-checked-in-the-page-cache.md) | An archive in a folder was checked through the page cache. |
| [N1149](bug-n1149-an-archive-that-is-not-mounted.md) | `delete` was confirmed into the bare mount point of the archive. **Gone:** its fix, since the archive is [append-only](append-only-archive.md). |
| [N1150](bug-n1150-what-a-restore-excuses.md) | `restore` excused the wrong files of a job that the pool still had. |
| [N1220](bug-n1220-a-restore-that-fits-within-the-reserves.md) | A restore that fitted the disks failed after 60 s. |
| [N1221](bug-n1221-a-restore-skipped-an-intact-manifest.md) | `restore --skip-damaged` succeeded although a kept step stayed lost that the archive had. |
| [N1222](bug-n1222-one-job-slowed-all-archiving.md) | One job that could not be archived slowed the archiving of all. |
| [N1223](bug-n1223-history-that-only-an-older-index-has.md) | A restore leaves out history that only an older index has. |
| [S1, A1](bug-s1-a1-orders-on-no-disk.md) | Orders were confirmed that were on no disk. |
| [S2](bug-s2-revocation-on-no-disk.md) | A revocation was confirmed that no disk had. |
| [S3, A3](bug-s3-a3-drain-forgotten.md) | A confirmed drain was undone when the store was lost. |
| [S4, A2](bug-s4-a2-empty-store.md) | An empty store denied every job, and let another job take an id. |
| [S5](bug-s5-unconfirmed-order-wins.md) | An order that was never confirmed undid a later cancel. |
| [S6](bug-s6-late-swap.md) | A swap that arrived after the store went back took a shown step away. |
| [S7](bug-s7-leftover-generation.md) | A leftover file of a higher generation took the newest step away. |
| [S8, A6](bug-s8-a6-step-after-a-pause.md) | A step was added after `pause` had answered, and later taken back. |
| [S9, A5](bug-s9-a5-one-old-disk.md) | One old disk and one absent host showed an earlier step. |
| [S10](bug-s10-another-saved-at.md) | A shown step was computed again and got another record. |
| [S11](bug-s11-older-step-without-notice.md) | A job went on from an older step with no notice. |
| [S12](bug-s12-cancel-while-in-doubt.md) | A job that was cancelled while it waited for a holder had no status for good. |
| [S13](bug-s13-sweep-of-a-fork.md) | The sweep removed the files of a fork whose record was just being written. |
| [S14, L19](bug-s14-l19-short-lived-in-one-rack.md) | The step before the newest was lost with a rack, seconds after the other rack had returned. |
| [T1](bug-t1-few-targets.md) | On chat data with short answers, rounding swamped the gradient. |
| [T2](bug-t2-level-hosts.md) | Over 100 steps, the busiest host passed 1.3 times the mean. |
| [T3](bug-t3-muon-rounding.md) | Muon's updates were largely made of rounding noise. |
| [T4](bug-t4-numerics-version.md) | Bits changed under one version of the arithmetic. |
| [T5](bug-t5-swings.md) | Experts' demand swings between 3 and 0.2 shares. |
| [T6](bug-t6-aux-weight.md) | A loss mask multiplied the weight of the auxiliary loss. |
| [T7](bug-t7-one-expert.md) | The export of a job with sigmoid gates and one expert crashed in transformers. |
| [T8](bug-t8-stale-scales.md) | After the gradient had fallen, old scales inflated its norm. |
| [X1, X2, X3](bug-x1-x2-x3-small-records.md) | Long errors and long job files stopped a pool on etcd for good. |
| [X4](bug-x4-deep-job-file.md) | A job file of 3 kB aborted the server. |
| [X6, X14](bug-x6-x14-check-the-open-file.md) | A user read data and weights outside the data roots, and learnt which folders exist there. |
| [X7](bug-x7-restored-code.md) | `restore` let a user's code run without a sandbox, as an administrator's. |
| [X8](bug-x8-open-folders.md) | Every account could read the jobs under `--host-disks` and in an archive folder. |
| [X9](bug-x9-token-file-cut-short.md) | A token file that was cut short during a submission killed the server. |
| [X10](bug-x10-huge-tokenizer.md) | The server read a `tokenizer.json` of any size into memory. |
| [X11, N41](bug-x11-n41-bodies-within-the-budget.md) | Uploaded code was unpacked outside every budget, and a user's bodies were not counted. |
| [X12](bug-x12-traceback-of-an-unconfirmed-job.md) | While a job was unconfirmed, every user saw its code's traceback. |
| [X13](bug-x13-revoked-during-a-request.md) | A revoked token still acted for up to a minute. |
| [X15](bug-x15-standby-holds-bodies.md) | A stranger could make a standby hold 4 GiB. |
| [Y1](bug-y1-masked-groups.md) | With DeepSeek-V2's published routing, assignments got a gate of zero and no drop was published. |
| [Y2](bug-y2-rounded-buffers.md) | The default precision rounded a model's buffers, which could turn RoPE off. |
| [Y3](bug-y3-unsaved-buffers.md) | Loading an export silently built other values in the buffers that it lacks. |
| [Y4, Y10, Y15](bug-y4-y10-y15-guard-on-every-pass.md) | What a pass changed stayed in one worker, or was lost. |
| [Y5](bug-y5-code-of-another-export.md) | A second export got the first one's code. |
| [Y6](bug-y6-rates-that-the-optimizer-sets.md) | A rate that the optimizer changed was ignored. |
| [Y7](bug-y7-muon-for-routers.md) | With Muon, an own model's routers got AdamW. |
| [Y8](bug-y8-batch-passed-twice.md) | Under `steer`, a batch that was passed twice was recomputed with the wrong routes. |
| [Y9](bug-y9-state-that-moves.md) | An optimizer that moved a tensor within its state had that state corrupted. |
| [Y11, Y13](bug-y11-y13-what-the-trial-tries.md) | The trial did not try what the job does. |
| [Y12](bug-y12-head-in-hooks.md) | In a stock class, `lm_head` returned zeros to the user's hooks. |
| [Y14](bug-y14-number-of-threads.md) | `torch.set_num_threads(2)` in model.py hung every host. |
| [Y16](bug-y16-steer-after-saving.md) | `steer` did not go on exactly after saving. |
| [Y17](bug-y17-projected-vector.md) | `project_routers` projected the wrong vector. |
| [Y18](bug-y18-values-in-the-client.md) | The Python client dropped values. |
| [Y19](bug-y19-writes-that-are-not-recorded.md) | In a large model, `torch._foreach_mul_` on the experts was lost. |
| [Y20](bug-y20-terms-under-a-mask.md) | On chat data, a term of `add_loss` was trained with other weights than it was reported with. |
| [N1100](bug-n1100-random-attributes-and-memoised-schedules.md) | The trial refused random attributes in the parts of a table, and two more forms of memoised schedule. |
| [N1101](bug-n1101-traced-modules-and-scripted-experts.md) | Traced modules, subclasses of `ScriptModule` and scripted experts crashed the trial. |
| [N1102](bug-n1102-the-compiled-step-changed-in-place.md) | Under `torch.compile`, `step -= warmup` changed the step for later callers. |
| [N1103](bug-n1103-an-export-read-the-callers-files.md) | An export read the files of the caller's working directory. |
| [N1241](bug-n1241-a-loaded-model-lost-its-folder.md) | After the fix of N1103, a model from `job.load()` that opens a file could not be called. |
| [N1104](bug-n1104-a-compiled-model-with-frozen-lower-layers.md) | A compiled model with frozen lower layers failed in its first step. |
| [N1105, N1106](bug-n1105-n1106-a-model-that-compiles-itself.md) | A model's own calls of `torch.compile` were not what the trial had checked. |
| [N1107](bug-n1107-a-compiled-metric-in-the-backward-pass.md) | Under `torch.compile`, a metric can make the gradients infinite. |
| [N1108](bug-n1108-the-compiler-took-up-our-matrix-product.md) | The compiler took up the workers' own matrix product. |
| [N1201](bug-n1201-a-router-that-chooses-in-an-earlier-line.md) | A fix of N988 refused a router that sometimes chooses in an earlier line, and was undone. |
| [N1200, N1202](bug-n1200-n1202-a-job-that-goes-on-got-a-new-probe.md) | A job that was run or submitted again got a new probe, and could stall for good. One that has lost its record still gets a new one. |
| [N1210, N1211](bug-n1210-n1211-draws-that-were-made-alike.md) | A fix of N1100 admitted a wrong model and refused sound ones. |
| [N1212](bug-n1212-a-draw-that-depends-on-its-place.md) | The trial misses a random buffer that also depends on its part's place in a table. |
| [N1230](bug-n1230-messages-beside-a-text.md) | `data prepare` dropped a conversation whose record had a null `text`. |
| [N1231](bug-n1231-tools-that-no-template-prints.md) | The fix of N1124 refused tools that were text although the template printed none. |
| [N1240](bug-n1240-a-new-client-and-an-old-pool.md) | A job that a new client gave to an old pool could stall for good after the upgrade. |
| [N1232](bug-n1232-rstrip-and-added-white-space.md) | A token with `rstrip` swallowed an added token of white space. |
| [N1233](bug-n1233-blocks-that-open-the-next-turn.md) | With GLM's `{% generation %}` templates, an export ran on past a tool call. |
| [N1234](bug-n1234-two-digests-of-one-data-set.md) | After the fix of N1127, two versions computed different digests of one data set. |
| [N1250](bug-n1250-documents-beside-a-chat-source.md) | The fix of N1230 refused documents beside a source of conversations. |
| [N1251](bug-n1251-a-cached-manifest-without-stop-tokens.md) | An export can take its stop tokens from the cached manifest of an earlier data set on S3. |
