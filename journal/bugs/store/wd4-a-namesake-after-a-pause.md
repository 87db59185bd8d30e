# WD4. A refused namesake took a paused host's place

**Found by** an independent tester of recent fixes, a model.

**How it showed.** Processes with empty folders had the ids of a job's two hosts. After the real hosts had paused for 10 s, they were refused, and `export` said `data was lost`.

**Cause.** A [refused namesake](a-host-with-a-live-hosts-id.md) calls again for ever, and the leader keeps whichever process has the session.

**The first fix.** A host's greeting says whether it has come with an empty disk. If it then takes an id that the pool knew, it only stands in. A namesake with files takes the place back during the next ten minutes, and at any
later time at which a job lacks a file. To the pool that is a restart of the host. The one with files never stands in, so the two cannot take turns.

| Option | Verdict |
|---|---|
| Refuse a namesake for good | It shuts out a host's true replacement. |
| The leader remembers the earlier address | A new leader knows none, and the host may return on another port. |
| The disk with more files wins | A stale disk would displace a live host that has fewer and newer ones. |
| Any disk with files displaces one that came empty | A machine that returns after a week would displace its replacement, with the only copies of a job that keeps one. |
| **The same, but only at first or while files are lost** | It was built first, and was wrong. |

## The first fix lost steps too

An independent checker, a model, replaced a stable machine, let the job train on, and brought the old machine back just as the spot hosts went. The old one displaced its replacement, which had the only stable copy of the saved step,
and the replacement was refused for good. We had assumed that a replacement has no newer steps for ten minutes. It has them after a second.

The leader cannot know what a refused process has, so no rule that picks one winner is safe. The rule in `state/namesakes.rs` now has two parts.

- A process that came empty gives way only until any job saves a step.
- While a job lacks files, any process with files gets the place once the present one has had its turn, and repair copies what it has. This also serves a new leader, which keeps whichever calls first.

To drop the first part would be simpler and lose nothing, but a paused host would then stay out behind a mistake that was already refused.
To send a listing with each greeting would pick the right process at once, but needs a new message, and turns anyway if each has the last copies of another job.

**Cost.** If a job's files are really gone and two processes have one id, each change of turn restarts the jobs on that host. Turns therefore double from two seconds to ten minutes.

**Tests.** `a_host_that_has_paused_gets_its_place_back_from_a_refused_namesake` and `a_replaced_machine_that_returns_takes_no_later_step_away`.

## A waiting namesake's files were called lost

After a change of leader the process without the files can call first. The other then waits for its turn, and `status` said `data was lost` meanwhile, since every id had answered.
The same test of "every host has answered" lets `resume` remove what is left of a step.

A listing now counts as incomplete for 15 s after a process with files has called under an id that is taken, or has been displaced. Such a process calls every 5 s. The message names the id.

| Option | Verdict |
|---|---|
| Count the namesake in the pool's size | That size also decides how many copies a step needs. |
| Wait only until each process has had one turn | Repair may not finish within a turn. |
| **Call nothing lost while a namesake with files keeps calling** | Chosen, and the only one built. |

**Cost.** A true loss is told as a missing file until one of the two processes is stopped. Before a namesake's first call, a leader cannot know of it, and may still say `data was lost` until then.

**Test.** `no_data_is_called_lost_while_a_namesake_with_files_waits_for_its_turn`. It changes no leader, since the order of the two calls cannot be chosen then.
