# A job's log, and live metrics

**Problem.** To learn why a job had restarted, a user had to search the log files of servers and hosts, which the users of a shared pool cannot read.

| Where the log is kept | Survives a change of leader, and a stopped `run` | Cost |
|---|---|---|
| In the leader's memory | No | None |
| In files on the hosts, fetched on request | Yes, while those hosts live | Each poll asks every host, and most lines say only that a peer closed its connection |
| With the job's saved history | Yes | It is written only when a step is saved, and a job that saves nothing is the one whose log is wanted |
| **One record for each job in the metadata store** | Yes | At most 200 lines or 16 KiB of text, written at most twice a second by the background task |

Hosts already report each fault to the leader, which logs its verdict, so the leader's lines are the useful ones. They are collected from `tracing`: any event with a
`job` field becomes a line, so there is no second logging interface to keep in step. The log is not fenced, and is not rebuilt with a lost store, because no decision
reads it. A host's own output is not in it.

`run` stops its cluster moments after the last step, before the next write is due. It therefore asks for the log first, which makes the server write it.

## The loss in the queue

A leader knows the loss of the steps that it committed itself. Putting the loss in the job's record would have covered the rest, but that record is rebuilt from
manifests, which do not hold it. The server instead reads it from the hosts, once, for the caller's 16 newest jobs, and waits at most a second for that.

## W&B and MLflow

A follower process reads saved steps and calls the tracker's own Python client. Logging from the server would need each user's credentials there, and a copy of two
protocols. Logging from a host would show steps that are later rolled back. The follower can be started at any time, and goes on from the tracker's last step.

MLflow is tested against its real server. W&B's server is not freely available, so its real client runs offline and the test reads the file that it would upload.
Resuming a W&B run needs that server, and has not been tested.

## A deadlock of the leader

The audit on 128 machines saw the leading server stop for good as one job ended and the next began, and read both threads' stacks. The coordinator logs while it holds its own lock,
and logging takes the lock of the pending lines. The writer of the log took those two in the other order, because a guard that is a temporary in a tuple lives until the end of the statement.
A standby took over in 4 s, but a pool with one server would have hung. Nothing saved was at risk.

Only four short functions now take the lock of the pending lines, and none calls anything else under it. Three runs that read a job's log while pausing and resuming it hung within 11 rounds
before the fix, and did over 830 each after it. `readers_of_a_log_never_stop_the_leader` does the same. The simulator could not have found this, since it runs on one thread and has no API server.
