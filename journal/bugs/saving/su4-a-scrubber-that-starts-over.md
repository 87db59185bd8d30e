# SU4. The scrubber never reached the last files of a host that kept restarting

**Found by** an independent tester of suspected bugs, a model.

**How it showed.** A damaged copy stayed damaged through restarts that came sooner than a pass ended, and the loss of its partner then lost the job.

**Cause.** Every pass began with the first name.

**Fix.** The scrubber notes its place in the file `_scrubbed` after about each second of reading, and a pass begins after that name. A random start, as the tester proposed, would make the simulator depend on chance.

**Test.** `a_scrubber_that_restarts_after_one_file_goes_on_with_the_next`.

**Cost.** One small write for each 12 MB that is scrubbed. A disk that cannot take that write begins at the last place that it noted.
