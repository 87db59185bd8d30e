# CP4. Whole forms that stood in for a broken log were not counted

**Found by** an independent tester, a model, on real processes.

**How it showed.** A paused job had lost one file of its gradient log. `status` said that data was lost, although `export` worked from the whole forms. `drain` then released their holders, and the step was really lost.

**Cause.** Repair kept whole forms from being removed, but never wanted them.

**Fix.** A pass reads each manifest with the whole form in place of every log that has a gap (`needs::bridge_gaps`). What is left of that log stays.

**Test.** `a_drain_moves_the_whole_forms_that_stand_in_for_a_broken_log`.

**Cost.** A log file of which every copy is damaged is no longer pieced together if whole forms cover it.
