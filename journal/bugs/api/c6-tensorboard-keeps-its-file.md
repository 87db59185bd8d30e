# C6: a `tensorboard` that failed destroyed the event file of the run before

**How it showed.** After some records were lost, the command emptied the file and then failed with `data was lost`. The job could never be plotted again.

**Cause.** It created the file anew before it had read a step, and stopped at the first record that it could not read.

**Fix.** It reads the file up to its last whole event, and appends from the next step, which gives the same bytes as writing it in one go. When the pool says that records are lost, it searches for the end of the gap, warns, and goes on.

**Test.** `an_event_file_keeps_the_steps_whose_records_are_lost_and_goes_on_after_them`.

**Cost.** A gap that was left out is not filled if its records come back; delete the file to write it anew. Two gaps that are close together may be taken for one.

**A damaged file.** One flipped bit made the first fix cut off every later event, though the pool had lost those records: a file of 19,980 bytes was left with 1,346.
A file that has a whole event after the damage is now copied aside first. The test is `a_damaged_event_file_is_kept`.
