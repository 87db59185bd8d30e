# One user's requests must not hold up another's steps

**The problem.** Requests ran on the two to four threads that also commit steps, and drew on quotas that all users shared. One `--dry-run` stopped another job's saves for 50 s. Eight dry
runs on a hung mount took all eight permits for good, 1,024 quick checks took all tickets, and one long `verify` made another user's take 27 s instead of 0.1 s. A log that nobody read froze the leader.

## Where costly work runs

| Option | Verdict |
|---|---|
| Tokio's blocking pool | It has no share for each user, and a hung read never gives its thread back. |
| A second runtime for the API | Connections to hosts are pooled, so a commit could wait for a socket that only the busy runtime polls. Users would still hold each other up. |
| A process for each request | The only way to end a computation, but most requests need the leader's state. Built for the step that `verify` recomputes. |
| **A thread for each costly request, and a few turns for each user** | Built. The thread only polls the request, and its sockets stay with the main runtime. It holds its turn until it ends, so a hung mount costs its own user four threads. |

Three costs were not requests at all. A generation was planned under the leader's lock, a step's records were parsed on the thread that commits, and the scheduler tried every size of every queued
job whenever a host came or went. The first two now run on threads of their own. Trying fewer sizes was not enough for the third, since describing a model of 256 layers takes
over half a millisecond, so each decision now sizes only a part of a long queue.

We missed one shared resource at first. Admission hashed the data on rayon's global threads, where one mount that hung in mid-file would have stopped every user's check. A test's count of the
server's threads gave it away on a machine with 32 cores. Each check now has four threads of its own.

We wanted to send every `verify` to an idle host, as for PyTorch jobs. But a busy pool has none, so at first the server started a child. That made every server need the training code. Now a busy host lends one thread, and the memory that its job leaves; see [the coordinator](../project/coordinator-state.md#recomputing).

## The budgets

Requests run on one thread, which commits no steps. Each user gets at most half of its time, and so do all callers without a valid token
together. Beyond that, their requests wait in order. Only the leader can check a user's token, so another server counts all that it forwards as one caller's,
apart from those of `admin`.

Each user also has a budget of their own for costly requests, which run on threads of a lower priority than those that commit steps. A request whose
data is on a hung mount keeps its turn until the mount answers, and delays only that user's later requests.

| Requests | At once, for each user | Beyond that |
|---|---|---|
| Requests with a body | 32 | They wait, and their bodies are not read yet. |
| Submissions, estimates and the checks of a fork | 4 | They wait. |
| Orders: `pause`, `resume`, `cancel`, `delete` and the queueing of a submission | 8 | They wait. |
| Reads of a log | 4 | They wait. |
| Reports | 4 | They wait. |
| Pages of steps that are old or not in the leader's memory, of drops and of the timeline | 4, and 16 for all users together | They wait. |
| Exports | 4 | 429 |
| `verify`, `fork` and the archive, also for a deletion | 2 | 429 |

The server remembers a user's last 64 tickets, each for 30 s after it was last sent. It recomputes one step at a time for each user's jobs.

## What is refused

A step may have 65,536 microbatches and 16,384 partitions, which is 64 and 128 times what the target job has. The limits apply to new jobs only, so that saved ones can still be read. They are loose,
because a costly job now delays only itself.

## The log

Servers, hosts and job processes put their lines in a queue of 4 MiB, and one thread writes them. Lines that do not fit are counted, and the log says how many. Panics take the same way.

## The sandbox

A job's code could lower its `oom_score_adj` again. The score is now set before bubblewrap starts, and the sandbox's `/proc` is read-only.

It could also compute in brief children with `SIGCHLD` ignored, whose time the kernel then adds to nobody's. A filter cannot see which handler is set, and refusing all would break compilers and shells.
So each poll takes every process that it sees for the first time to stand for those that it missed. This is an estimate, and code that sleeps through every poll can still evade it.

## Measured

`one_user_holds_nobody_up` in the audit runs a job with short steps on two of five hosts, all on three busy cores, while another user tries each of these in turn.

| The other user asks for | The longest gap between saved steps |
|---|---|
| Sixteen dry runs that are refused, or that take over 5 s each to plan | 0.33 s |
| A job with 16,384 partitions, or with 65,536 experts, and cancels it | 0.16 s |
| 32 checks of a job that saves every 1,000 steps, and 150 pages of its history | 0.14 s |
| 32 dry runs on a hung FUSE mount | 0.07 s |
| 1,000 queued jobs of 256 layers, while a host restarts | 1.44 s |
| 1,990 of those, once the queue was sized a part at a time | 0.22 s |

[Another entry](../project/testing-against-the-old-version.md#e16754d) lists the test of each of these faults, and how it fails on `e16754d`.
