# SU4. The scrubber never reached the last files of a host that kept restarting

**Found by** an independent tester of suspected bugs, a model.

**How it showed.** A damaged copy stayed damaged through restarts that came sooner than a pass ended, and the loss of its partner then lost the job.

**Cause.** Every pass began with the first name.

**Fix.** The scrubber notes its place in the file `_scrubbed` after about each second of reading, and a pass begins after that name. A random start, as the tester proposed, would make the simulator depend on chance.

**Test.** `a_scrubber_that_restarts_after_one_file_goes_on_with_the_next`.

**Cost.** One small write for each 12 MB that is scrubbed. A disk that cannot take that write begins at the last place that it noted.

## The verdict was forgotten too

The same case failed again in two runs of two, on `79db17ff` as well, so its earlier pass had been luck of timing. The scrubber found the damage 9 s before a restart, and the leader had not listed that disk since.
The mark lived only in memory and the cursor had moved on, so the file would have been read again only after a whole pass.

The scrubber now writes the names of up to 1,024 marked files to `_damaged` before it moves the cursor, and reads those files first when it starts. The note is only a hint, so a stale or torn one does no harm.
Holding the cursor back instead would have stopped it for good at a file that has no sound copy left.

The test is `damage_that_was_found_before_a_restart_is_marked_again_unless_it_is_repaired`. The cursor's test now removes the note between its two starts, and asserts what it did.
