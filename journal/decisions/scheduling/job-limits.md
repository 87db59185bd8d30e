# A job whose estimate is wrong must fail alone

Admission trusted an estimate, and nothing checked it afterwards. A model with 32,768 experts and sequences of 32,768 tokens was
estimated at 59 MB and allocated 4 GiB: its hosts crashed again and again, and the job was never failed. With `capacity_factor = 0.01`
the drop log, which was not estimated at all and lay on two hosts, filled their disks. We added the missing terms, but the next estimate will
be wrong somewhere too, so most of the work went into enforcement.

## Memory

*A job now runs in [a process of its own](job-process.md#memory), which the allocator ends. Only the counting and the rule of the second overrun remain of this section.*

The step runs inside the host's process, and network tasks allocate large buffers for it too.

| Option | Verdict |
|---|---|
| A process or cgroup for each job | The kernel would do the work. But the step shares connections and buffers with the saver, and cgroups need privileges that Slurm jobs and laptops lack. |
| The step reserves memory before it allocates | That is the estimate again, in more places. |
| Watch the resident size | A thread fills gigabytes between two looks, and the allocator's cache counts against the job. |
| Fail or unwind the allocation | Stable Rust aborts the process on the first, and the second is undefined behaviour. |
| **Count in the allocator** | Sees every byte before it is touched, whatever the step looks like. |

Only the last was built. The host polls the count's peak every 0.1 s and drops the job. That is too late for one huge allocation, so a compute thread that would go an
eighth past the limit is put to sleep for good. What it holds is then stranded. Up to a sixteenth of the limit is written off; beyond that the host replaces itself with
`exec`, which keeps its process id and needs no supervisor. That restart is the one cost to other jobs: one that was using the host at that moment loses a step.
Allocations under 64 KiB go to one of 32 counters, so that threads do not contend.

A job fails on its second overrun, not its first. Repairs and exports for other jobs pass through the same memory, and a job that was just dropped may not have freed all of its
own. The default limit went from all of a machine's memory to 80%, because a limit that is reached together with the kernel's protects nothing.

The simulator cannot learn this fault, since all its processes share one allocator. Real processes test it instead.

## Disk

| Option | Verdict |
|---|---|
| A hard quota at the estimate | Drops cannot be predicted: the baselines drop half of their assignments on some data. Jobs would fail on empty disks. |
| Fail whoever cannot write | That is usually a neighbour, and the disk is full by then. |
| The leader judges from its inventory | It looks every 10 s, in which a host writes gigabytes. |
| **The writer keeps a share free** | A job may hold its estimate or three quarters of the space open to it, whichever is more. |

To avoid listing the disks at every step, a host asks once and then spends a credit. Our first credit was a share of the free space alone. The simulator shrank the disks
under a running job, whose old credit then ran them full. Now a job also asks again whenever it has grown by a sixteenth.

Counting the records of all `steps` refused jobs that are given a million steps so that they never end. Counting 10,000 steps still refused the audit's job on 128 hosts,
whose disks have 400 MB. So only drops that the capacity forces count for the whole job, and the rest of the history for 1,000 steps.

### A disk that something else has filled

The audit filled one host's disk under a job whose drops had outgrown its estimate, and the job failed although eleven other hosts had room. We had assumed that a disk filled by others
is *full*, so that the write fails and the host is left out. This one had a little space left. The job was over its estimate and over three quarters of its own files plus that space, which is exactly how a
greedy job looks from one disk.

| Option | Verdict |
|---|---|
| Leave out any host on which the limit is passed | A greedy job would take three quarters of every disk in the pool in turn, and never fail. |
| Widen the test for a full disk | Any threshold leaves a range just above it with the same mistake. |
| **Compare with the other disks of the copyset** | Built. They hold the same files and their listings are already at hand. If one has four times the space that this disk could give the job, this host is left out. |

The factor of four is a judgement. The job is still blamed if its whole copyset is short of space, as when its hosts share one file system. `disk_is_filled_by_something_else` in the audit failed before
this change and passes with it.

### The disk enforces the limit

*This replaced the writers' credits, which are described above.*

`a_job_that_drops_more_than_estimated_stalls_before_it_fills_a_disk` failed once in three runs of the suite. Two disks of 8 MiB had nothing free, and the next job never started. It passed 24 more runs, because it
looks only at the end. So we sampled the folders every 10 ms in the same scenario. On `8bf0096`, 12 of 24 runs passed the limit of 6 MiB, and one reached 8.3 MiB. There were two causes.

- **A refund for room that was never freed.** The job had moved to two other hosts, and there merged 4.2 MiB of drop logs that lay on the old ones. Removing a file that is absent succeeds, so each host was
  refunded about 2 MiB, and wrote that much more without asking again. The run of 8.3 MiB shows just those files, and the failed test's log has the same move.
- **Check, then write.** Both hosts of a copyset asked for room for their own merged log, and both got it.

The simulator separated them, with 16 sizes of disk. A run was stopped once it had passed 90%.

| The writers' rule | Runs that passed 75% of a disk | Fullest disk |
|---|---|---|
| As at `8bf0096` | 16 | 98% |
| No refund for an earlier generation's files | 10 | 90% |
| No refunds at all | 9 | 98% |
| `a759e5a`: ask for the whole copyset's drop logs | 0 | |

`a759e5a` was a guess at the second cause, and hid the first by charging twice and refunding once. It stopped the real job at 3.5 to 5.6 MiB in 20 runs, so it wasted room. And it did nothing for shards, which still took 80% of a
simulated disk, for other jobs, or for the repairer's moves.

| Option | Verdict |
|---|---|
| Ask for the whole copyset's bytes, of every kind | It is a guess at what others write, and still misses other jobs and the repairer. |
| Keep an account in the host | Two processes write to a folder. Every local write would need a message to the host, and a killed process would leak its part. |
| Write, and then check | Nothing lasting passes the limit, but the disk can be full for a moment, and fail a neighbour's write. |
| **Create the partial file, whose name has its length, and then count all partial files as complete** | Built. Of two writers at least one sees the other, and the scrubber already removes what a killed one leaves. |

Each request now carries the job's estimate, and `BlobStore::put` refuses the file. With a gibibyte free beyond the reserve it only asks for the free space. Nearer the limit it lists the folder, and does so again after
the write, because hosts that share a file system cannot see each other's claims. Moves of history obey the limit too. A missing copy, a submission and the register may still take the reserve.
A refused step can now leave some of its files behind, within the limit, until the next step is saved.

**The test then failed again,** once in the whole suite and in 6 of 28 runs side by side. We suspected the repairer, and a log of its copies cleared it. The disks showed a file with its final name on the host that had
computed it, and none on the partner that had refused it. The job's process opened its host's folder without `--disk-mib`, and so saw the whole file system as free. Until this change only the host had checked the limit.
The simulator has no second process and could not see it. A test with a single host now does, every time. With the fix, 28 of 28 runs side by side passed.

Three more things came to light.

- A job could take the reserve up to its estimate, and that had its history in it, which grows as the job loses hosts. A job that was admitted on five disks of 16 MiB and had shrunk to two left 176 KiB free.
  Now only the estimate of the state counts.
- The new timing made `the_disk_estimate_covers_the_loss_of_any_host` meet its worst case exactly, and fail by 1,270 bytes. The estimate had left out the controllers' chunks, and now has them.
- It also led seed 1,000,156 into a known way of [showing an earlier step](../store/an-old-store.md), so this change waited for that fix.

### The estimate after the loss of a host

On five hosts, b1 needed 21 GiB on one disk after losing a host, against an estimate of 17. The estimate was three steps of `save.copies` even shares. We did not keep that run's listings, but the simulator
shows three things that it left out.

- If the hosts do not divide into copysets, those that are left over join another. One host of five holds three shares and not two, before anything fails. For b1 that is 3 × 3 × 2.3 = 21 GiB.
- Repair gives all that a lost host held to one other, to keep copysets few. That doubles the saved and kept steps on that disk.
- Hosts remove only what they wrote in their own generation. The last generation's steps wait for the repairer, while the next one writes up to three. We found this only because the test
  failed our first correction, by 1.7 times.

A fourth came to light when a change of routing shifted that test's timing: a disk held four steps of the new generation, 1.12 times the estimate. A pinned step outlives its turn, and
the repairer pins the job during each pass. The estimate had that step too for a while, and the next shift of timing then made it too large by the same test.
So the repairer now removes the old generation's files before it copies anything, and lets go of a running job once it has read its manifest. The pinned step and the old ones no longer meet.
Nor do the old generation's leftovers and the repaired copies, which the estimate still added up. The fullest disk then reached only 74% of it, so it now takes the larger of the two.

Admission now asks for free space that holds the fullest host's files, as well as a quarter to spare on the usual host. A second figure has all three, and is about 48 GiB for b1 on five hosts.
`the_disk_estimate_covers_the_loss_of_any_host` compares both with the fullest disk, which reached 81 to 95% of the second. At first we refused jobs by the second figure. That turned away
the fault tests' own jobs, which had always run, because it doubles every step that a long job would ever keep. So `--dry-run` prints it and hosts allow it, but it refuses nothing.

Having the leader remove the last generation's steps at each commit would lower it, and is not built. Spreading the repairs would need less space, but more pairs of
hosts could then lose data together. Hosts that are spread unevenly over racks are still not covered, since the smaller rack holds a copy of everything.

## Spreading the drop log

Every host now appends its own records to a log of its rank, on its own copyset, and the step's entry holds each part's position and hash. Positions are offsets into the whole log, so
they survive the merging of files, and a reader fetches only the bytes that it needs. Writing such a file on every host at every step would burden well-balanced jobs with extra
syncs, so a host that drops less than about one assignment in a thousand still sends its records to rank 0. Such an entry has the old format.

Six hosts, 8 steps of 524,288 tokens with `capacity_factor = 0.01`, 16.6 million drops, one run each on a busy machine. The step was rewritten between the two versions, so compare within a row.

| | Rank 0: CPU seconds, peak memory | The others | Drop log on each host, MiB |
|---|---|---|---|
| `ea8e7e9` | 4.8, 348 MiB | 2.0 to 2.6, 134 to 154 MiB | 22, 16, 0, 0, 0, 0 |
| Now | 2.7, 129 MiB | 2.6 to 2.8, 103 to 112 MiB | 10, 10, 8, 8, 5, 5 |

The old estimate for that job's disk was 0.3 MB, and the new one is 11.7 MB. The sizes include merged files that had not been removed yet.

One rule of recovery had to change with it. A rebuilt store skipped a step whose history was missing, as unfinished, which was safe while all history lay beside the manifest.
A host's drop log is now treated like its shards.
