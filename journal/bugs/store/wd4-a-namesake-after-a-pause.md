# WD4. A refused namesake takes a paused host's place (open)

**Found by** an independent tester of recent fixes, a model.

**How it showed.** Processes with empty folders had the ids of a job's two hosts. After the real hosts had paused for 10 s, they were refused, and `export` said `data was lost`.

**Cause.** A [refused namesake](a-host-with-a-live-hosts-id.md) calls again for ever, and the leader keeps whichever process has the session.

**Fix.** None has been tried. To refuse the namesake for good would also shut out a host's true replacement. The leader should prefer the disk with the files, which a host's greeting does not show.

**Test.** `a_host_that_has_paused_gets_its_place_back_from_a_refused_namesake` is expected to fail.
