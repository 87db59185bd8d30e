# A host that beats and does not work

*This design was replaced: a job now runs in [a process that can be killed](job-process.md).*

**The problem.** Heartbeats come from a thread that never computes, so that a long step is not taken for death. The price was that a
compute thread blocked for ever, as on a dead NFS mount, stopped its job for ever. So did a panic in the saver of a one-host job, which
has no peer to see its connections close.

| Option | Verdict |
|---|---|
| A limit on a step, or a multiple of the last | Steps last from milliseconds to minutes, and the first has no last. |
| A counter of tasks in the heartbeat | Every host that waits for the hung one stands still too, so it names nobody. One task of a large model on a crowded machine may outlast any limit. |
| The process's processor time | Heartbeats and pings use some, the more the larger the job; and a starved thread uses none. |
| **Ask the kernel about the compute threads** | A slow thread is runnable, or is woken now and then. A hung one is neither. |

Only the last was built (`watchdog.rs`, until `0a5b89c`). It costs two atomic additions for each poll of the step, sends
nothing, and reads `/proc` only once a single poll has lasted over a second. After 12 s the host reports itself. A thread cannot be killed, so
the host refuses further epochs at once while that one lives, rather than leak a model's memory with each try.

It does not see a thread that spins for ever, or two hosts that each await the other. Both would be bugs of ours, and would recur on any
hosts. One read that really takes over 12 s is taken for a hang, which costs an epoch.
