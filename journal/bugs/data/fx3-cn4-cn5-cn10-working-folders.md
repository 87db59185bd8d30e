# FX3, CN4, CN5, CN10. The fix of EX9 skipped source code, and missed other working folders

**Found by** an independent tester of the fixes, a model, and an independent tester of clients and connectors, a model.

**How it showed.** With `--field`, pip's source gave 2,794 tokens of 5.9 million. `_temporary` was still read if it was alone or held text.

**Cause.** The fix guessed from file names whether a source was a table, and then skipped every folder that began with `_`.

**Fix.** Five known names are skipped in every source, and the guess is gone.

**Test.** `the_working_folders_of_spark_and_delta_are_no_part_of_a_table` and `a_table_whose_writer_finished_no_part_is_refused`.

**Cost.** The working folders of other programs are read.
