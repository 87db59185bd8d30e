# The gradient log, and a recovery that moves only what was lost

**The problem.** On 16 machines of 8 cores, ocean-16 sent 2.5 GB of state from each host in every step, and wrote 5 GB to each disk. Its step took 32 to 37 s
with saving, and 22 to 26 s without. After a host was killed, the gap between saved steps was 67 s.

Unless a figure says otherwise, it is from ocean with 4 layers on 8 such machines. A host then owns as much as in ocean-16: 212 million parameters, or 2.5 GB.
The machines are VMs on shared hardware, and the same job's step varied by 10% from run to run.

## What to log

| Option | Bytes a parameter | Verdict |
|---|---|---|
| The `f32` gradient | 4 | That is the whole budget. |
| The gradient rounded to bf16 | 2 | It changes the bits, and would need a study of the loss. Not built. |
| **The owner's integer sums, bit-packed, with their exponents and the clipping factor** | **1.17, measured** | Nothing is rounded. |

The sums are short because their [scales follow Adam's second moment](../step/short-weights-and-gradients.md). Step 1 has no such history, and takes 1.7 bytes. From step 12 to 59 a step took 1.13 to 1.24.

An entry that was damaged before it was hashed would be found only at the next snapshot, when several steps depend on it. The owner already computes each update twice. So the second
computation now takes its gradient from the entry, after that has been hashed.

## What the second host does

We raced a partner that only stores the log against one that also applies each entry to a copy in memory (`e43f0a5`; a job whose name begins with `shadow` takes that arm).
Each run had 7 steps, of which 3 to 6 are timed, and the arms took turns. All ended with the same digest. Processor time and memory are those of one machine.

| | Stores the log | Also keeps a copy in memory | Saves only the last step |
|---|---|---|---|
| Seconds a step | 13.0, 11.7, 12.2 | 12.8, 12.8, 12.0 | 10.3 (one run) |
| Core-seconds a step | 78.5, 76.0, 79.4 | 83.4, 81.1, 78.1 | 67.8 |
| Of those, as a partner | 2.0, 2.3, 2.2 | 4.7, 3.8, 3.8 | 0 |
| Peak memory | **9.3 to 9.5 GB** | 12.0 to 12.3 GB | 9.3 GB |
| Written by both copies, a parameter | 5.8 bytes | 5.8 bytes | 0 |
| After a kill, every expert has had tokens (one run) | 6.6 s | 7.1 s | |
| After a kill, the next step is saved | 27 s | 32 s | |

The copy in memory breaks the limit of 11 GB and buys nothing, because a recovery waits for links and for the first forward pass, and hardly for replay. It also has to write the same files, since
memory does not survive a loss of power. It was written in a hurry, and copies and hashes each chunk in every step, so its processor time could be lower. That would not change the verdict.

We kept one idea from it. A snapshot has to be compared with a replay anyway, so the partner **makes** its snapshot by replay, and the owner's hash is the comparison. Only the log travels:
1.2 bytes a parameter, where sending the snapshots would make it 2.7. With a snapshot every 8 steps, both copies together write 5.3 bytes once the gradients have settled. We tried no other length.
Every 12 steps would write 4.3 bytes, and take 0.6 GB more of each disk. Muon's 4 steps follow from counting its operations, and were not timed.

**Saving still cost 14 to 26% of this job's step, and 12 to 17% of its processor time,** against that one run. The job has half of ocean-16's expert layers for the same state on each host, so the share is larger than ocean-16's.
The race ran before saves were moved behind the forward pass. [The page on performance](../step/performance-of-the-streaming-step.md) has ocean-16 itself.

## Where the copies go

With one partner, all of a lost host's state leaves through one link, and that partner's own state must then leave through it again. One pair of these machines carries 45 to 180 MB/s, so
the first half alone would take 14 to 55 s. Spreading the copies over all hosts would be fastest, but any two disks that fail together would then lose data.

A host therefore has one partner for each 640 MiB, which is four for ocean-16 and one for tide or reef. **That is a real price.** Of the pairs of ocean-16's hosts, 4 in 15 share data, where it was 1 in 15. The time for which
a second failure matters is shorter by more than that: about 20 s, where repair needed minutes for 10 GB through one link.

Copysets follow from ranks, and going from 16 hosts to 15 changes nearly all of them. If logs had to follow at once, every loss would send the whole state. So a log stays on the hosts that have it, even
if neither is its owner, and moves at its next snapshot.

## Promise 1 with files that outlive their step

A whole copy was written afresh in each step, so a lost or wiped disk healed by itself. A log names files that are up to eight steps old. The simulator could not have caught a log that went on with one copy,
because it excuses files that its nemesis has destroyed. So:

- Before each save the owner lists its holders' disks, and a chunk whose log is incomplete on any of them gets a snapshot.
- `crates/chaos/tests/gradient_log.rs` counts, with no excuses, the disks that alone have all of a chunk. A planted bug shows that it can fail.

A file that has rotted silently counts as a copy until the scrubber or the chunk's next snapshot reads it. For ocean the latter comes within eight steps.

## Storing a paused step whole

| Option | Verdict |
|---|---|
| Save one more step, whole, before a pause takes effect | A pause promises that the step no longer moves, and a failed job has no further step. |
| Commit a second manifest for the same step | Rebuilding a lost store assumes one manifest a step. A store that had gone back would name files that were deleted. |
| **Derive the names of whole files from the manifest** | A file that holds one chunk has that chunk's hash, so any holder can write it later by replay. Nothing is committed. |

It took 16 s after a pause, and raised the disk from 8 to 12.3 GB. Forks and the archive use the same names. If the leader is stopped within those seconds, the files are written when the pool next runs.

## Recovery

| One host of 8 is killed | Every expert has had tokens | The next step is saved | A usual step |
|---|---|---|---|
| Lost copies are replaced by that step's save (`d2cfec4`) | 6.9 s | 37 s | 17 s |
| They are sent while it is computed (`a258a75`) | 6.6 s | 27 s | 13 s |

One run each; the step itself became faster between the two. The busiest host had 1.02 times the mean load.

On 16 machines, [ocean-16 itself](../step/performance-of-the-streaming-step.md#faults) had every expert serving 10.3 s after a kill, and 15.6 s after a machine was destroyed.
With 3 layers, it saved its next step 20 s after all machines had lost power.

We timed the parts of a second such recovery, at `a759e5a`, which took 13.3 s. The heartbeats' timeout was 4.1 s, reading and replaying the lost chunks 2.3 s, restoring them and the first stage 1.3 s, and the forward pass 5.5 s.
So the largest part is ordinary work: all eight microbatches climb the layers together, and the last layer's experts come last. Letting one go ahead would have them serve sooner, but [that order](../step/hiding-the-exchange.md#options) made a step
2.7 s longer, and it is the saved step that a user waits for. We left it.

Survivors use their memory only if it has the manifest's hashes. From an update until its commit the memory is a step ahead, and they read their own disks instead.

## What we got wrong

- We thought that the first save did not matter. It had no log to replay, so it sent 2.5 GB, and steps 2 and 3 lost 12 and 7 s to it on 16 machines. Partners now draw the initial weights from the seed. A job with `[init]` still sends them.
- The last step costs about 10 s more than another, since both hosts write it whole.
- A job that was paused one step before its end, and resumed, held the log, the paused step and the last step together: 17.9 GB, where `--dry-run` says 13.7. A kept step that directly follows a pause does the same.
- Our change of timing made a seed of the simulator fail that had nothing to do with logs. A disk with syncs of 8 s looked idle, because only the host's own process was metered and not the job's (`5aef050`).
