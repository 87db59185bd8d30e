# SU14: a repeated restore was refused once a later step was archived

**How it showed.** An independent tester of suspected bugs, a model, got status 2 for a restore that had taken effect.

**Cause.** The job was compared with the newest index.

**Fix.** A job of the same run that is still at the step with which it came to the pool counts as restored.

**Test.** `a_restore_may_be_repeated_after_a_later_step_was_archived`.

**Cost.** None.
