# WD4. A refused namesake took a paused host's place

**Found by** an independent tester of recent fixes, a model.

**How it showed.** Processes with empty folders had the ids of a job's two hosts. After the real hosts had paused for 10 s, they were refused, and `export` said `data was lost`.

**Cause.** A [refused namesake](a-host-with-a-live-hosts-id.md) calls again for ever, and the leader keeps whichever process has the session.

**Fix.** A host's greeting says whether it has come with an empty disk. If it then takes an id that the pool knew, it only stands in. A namesake with files takes the place back during the next ten minutes, and at any
later time at which a job lacks a file. To the pool that is a restart of the host. The one with files never stands in, so the two cannot take turns.

| Option | Verdict |
|---|---|
| Refuse a namesake for good | It shuts out a host's true replacement. |
| The leader remembers the earlier address | A new leader knows none, and the host may return on another port. |
| The disk with more files wins | A stale disk would displace a live host that has fewer and newer ones. |
| Any disk with files displaces one that came empty | A machine that returns after a week would displace its replacement, with the only copies of a job that keeps one. |
| **The same, but only at first or while files are lost** | Chosen, and the only one built. |

**What remains.** A new leader keeps the first to call if both have been in the pool, as it does with a copy of a host's folder. The other's log names the address to stop.

**Test.** `a_host_that_has_paused_gets_its_place_back_from_a_refused_namesake`.
