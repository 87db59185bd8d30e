# K5: a job's log showed what an unsaved step had printed

**How it showed.** The documents admitted it. After a recovery the log also had the lines of the repeated steps twice.

**Cause.** A host passed on whatever the model had printed, before it saved the step, and the leader logged it at once.

**Fix.** A host takes the lines at the end of each step, and sends them with its number. The leader holds them until that step is committed and witnessed.
If the generation ends first, it drops them, unless it hung, or a host reported a fault other than of a link or a disk. They may then be the diagnosis, and are shown after `(not saved)`.

**Tests.** `test_a_line_of_an_unsaved_step_is_shown_only_with_a_failure_and_is_marked` and `the_lines_of_an_unsaved_step_are_shown_only_to_explain_a_failure`.

**Cost.** Lines come as late as their step is saved, which is long under a large `save.every`. The report that carries them has changed.
