# D10: raising `save.keep_every` removed the newest step that the old value had kept

**How it showed.** A job with `save.keep_every=10` was at step 50 when it was submitted again with 50000. Steps 10 to 40 stayed, and 50 was removed.

**Cause.** Only the next manifest lists a step as kept, and its writer decided that by the later setting.

**Fix.** When a job file is replaced, the submission notes that the saved step is kept, if it was. The leader tells the next generation so.

**Test.** `the_saved_step_stays_kept_when_fewer_steps_are_to_be_kept` fails without the fix. The case that first showed it holds on real processes.

**Cost.** One optional field in the submission, and one more in an assignment.
