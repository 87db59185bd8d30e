# G3, G4: with a gradient log and a high `save.every`, a large job never saved a step

**How it showed.** The job's process was killed as frozen at every save (G3). With a longer timeout, every generation ended with `cannot be reached`,
and healthy hosts were set aside (G4).

**Cause.** A chunk's gradients since the last save were joined into one entry of any length. That copied and hashed gigabytes on the thread that
sends heartbeats, and an entry above the limit of 2 GiB on a file made the partner hang up.

**Fix.** Gradients are joined on a thread of their own, and the saver yields between the drop files and between the records of one save.
A chunk whose entry would be longer than the chunk itself gets a snapshot and no entry.

**Tests.** `gradients_are_not_joined_on_the_thread_that_sends_heartbeats` and `a_chunk_gets_a_snapshot_instead_of_an_entry_that_is_longer` fail without
the fix. Both cases that first showed these hold on real processes.

**Cost.** A thread is started for each chunk of such a save. A snapshot that replaces an entry is sent, and is not compared with a replay.
