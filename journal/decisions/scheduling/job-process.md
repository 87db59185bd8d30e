# A job that can be killed

**The problem.** A job was a set of threads in its host, and a thread cannot be killed. A job whose data was on a hung mount left a blocked thread on
each host that it visited, and each then refused every job: a job with other data stopped for 105 s of 120. A cancelled job with 2^20 batch partitions
kept its threads, and the next job saved nothing in 60 s. A job that passed its memory limit had its thread put to sleep inside the allocator, perhaps under a lock that the
network needed. Three mechanisms worked around this one fact: a watchdog, sleeping threads with their memory written off, and a host that replaced itself with `exec`.

[The first version](job-limits.md#memory) had turned a process down, because the step shares its connections with the saver, and because cgroups need privileges. Both were
wrong. The saver can move too, and killing a child needs no cgroup.

## How long the child lives

| Option | Verdict |
|---|---|
| One for each generation | The simplest. But every recovery would start PyTorch's workers again, which takes seconds, and survivors could not keep their experts in memory. |
| One that is started ahead, and waits for any job | It saves the few milliseconds of an `exec`, and doubles the processes of an idle pool. |
| **One for each job, for as long as the job stays** | Built. A generation must say that its last thread has ended before the next one starts in the same process. After 4 s the host stops waiting, and starts another process. |

The child is `/proc/self/exe`, so an upgrade that has replaced the program's file does not change which version a host runs. It gets its settings, and the pool's secret, over a socket.

## How tokens reach it

| Option | Verdict |
|---|---|
| The host relays them | Gigabytes a step would be copied twice more. |
| The child listens on a port of its own | Firewalls, `--advertise` and the Helm chart all assume one port, and the leader would have to learn the new one before it could start a generation. |
| The host passes on raw sockets, and the child does the handshake | A stranger could fill the queue of calls that wait for a child, and a call that came before its order could reach the last job's process. |
| **The host authenticates, and passes the socket on** | Built, and only this one. Early calls wait in the host, as they always have. |

A TLS session cannot change process. So a mesh connection does its handshake in the clear, and if either end wants encryption, the two job processes do all of it again inside TLS.
That shows an observer the mesh's id and two ranks, and costs three round trips once for each link.

The child writes to the host's disk itself. Its partial files have names of their own, and the host's scrubber spares those of the current generation.
A partner's copies end in the host's file service, as before. So does the replay of a gradient log, which is bounded, native code, and needed after the job has left.

The simulator runs the child as a task. The supervisor and the messages are the same, and only the sockets and `exec` are missing.

## What it costs

Eight hosts of two threads on one idle machine, 65,536 tokens a step, 32 experts, with four hosts killed one after another. `b2e95ad` is the commit before, and `0a5b89c` the one after.
They ran alternately, four times each, and all gave the same digest.

| | Tokens a second | From submission to step 1 | The gap at a kill, mean of each run | The worst gap |
|---|---|---|---|---|
| Threads | 158,300 to 162,400 | 0.59 to 0.65 s | 0.89 to 1.11 s | 1.31 s |
| A child | 162,600 to 165,900 | 0.63 to 0.65 s | 0.76 to 0.96 s | 1.07 s |

We expected a small loss. We did not look for the cause of the small gain; partners' copies no longer share a thread with the tokens, which may be it. This was not measured on separate machines.

`SIGSTOP` to a host's pid now leaves its child running. The leader still misses the heartbeats after 4 s, and the child can commit nothing without its host.

## Memory

The allocator ends the child as soon as it would pass the limit, after it has written the figure to a socket. That replaced the polling, the sleeping threads, the written-off memory, the wait for the
last job's memory and the restart in place. The server used the same mechanisms for `verify`, which now has a child too.

A cgroup is used only if systemd has marked it as delegated and the host is alone in it. Tools that stop or freeze a unit by its cgroup would miss a process that had moved elsewhere. Its limit is
loose, because the kernel also counts what the allocator keeps, and its purpose is to save the host from a job's own code between two polls. No machine of our tests delegates one, so it was checked
once by hand, on Linux 6.1 in QEMU with the mark set as systemd sets it. Of two hosts only the delegated one divided its cgroup. A 900 MB hoard in the job's group killed that group alone, and the job went on 0.7 s later.

## Whose fault is it?

The watchdog is gone too. The leader finds a hang from the hosts' vitals and ends the generation, and the host kills a child that does not stop. Removing it first left PyTorch jobs uncovered, since the leader cannot see their
workers' processor time, so the vitals also say whether the thread that reads the data is blocked. `verify` has no such watcher, so it first reads a few
sequences of the job's data, and gives up if that takes two minutes.

A hang on one host is that host's, and the job does without it. A hang on most of the job's hosts, or on new ones three times in a row, is the job's, which then
[stalls and gives up its hosts](../../../docs/operations/scheduling.md#a-fault-that-follows-a-job). Two would be too few, since a pool of 128 has two sick hosts now and then.

Three things went wrong on the way. Tests found the first and the last, and reading the audit the second.

- A job that could not do without the host on which its process had frozen avoided that host for 30 s all the same, and stood still. It now starts again at once, with a new process.
- Killing the child removed the only sign that a mount still hangs. The old host refused work at once for as long as its thread was blocked. The new one would have rejoined the job every 30 s and stopped
  it for 12 s each time. Keeping the blocked child as a witness would keep its memory too. So the leader has the host read the job's data in a process that does nothing else, and the job
  stays away until that returns.
- The first such probe gave up after 12 s and reported that as an answer, so `data_hangs` in the audit saw the host come back too early.

### Hung data is probed before the job takes other hosts

The audit hung the mount under a job on three of five hosts. The job stalled, as promised. But its next try was on the two hosts that it had not met, and preempted another user's job only to hang there for 12 s.

| Option | Verdict |
|---|---|
| Allow one try on each host, and say so | We did at first, and weakened `hang_follows_a_job` to match. In a large pool that is many preemptions, and the reviewer refused it. |
| Keep the job off all hosts until a probe returns where it hung | One dead mount on a few hosts would stop a job that the others could run. |
| Probe every host before every start | Each start and recovery would wait for a process that nearly always finds nothing. |
| **Once a probe hangs where the job got stuck, probe the hosts that it does not have, and keep it off each until its read returns** | Built in `8bf0096`. The other options were not measured. |

A probe preempts nobody, and a job has at most one on a host. The check again allows no try at all in 55 s, and holds.

## What remains

A thread that the kernel cannot interrupt, as on some FUSE mounts, keeps a killed child's memory until the mount answers. The host did not count that memory against the next job; [now it does](../../bugs/scheduling/k9-memory-of-a-killed-process.md).
