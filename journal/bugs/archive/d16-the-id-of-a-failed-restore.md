# D16: a job that took the id of a failed restore was stuck

**How it showed.** After `trimtab restore j` had failed on a damaged file, `trimtab submit job.toml --id j` gave a job that stayed `unconfirmed`, and could be neither cancelled nor deleted.

**Cause.** The names of restored files prove commits. They are swept up to 10 s later, and not at all once the id has a record, so the new job seemed to have lost steps.

**Fix.** A submission under a new id gets 503 while the register lists an import under that id, and asks for a pass of the repairer. The message names an absent host that the sweep waits for.
A fork or another restore waits in the same way if the present hosts have such files of steps later than its own. An import checks once more, after it has entered the register, that no submission has taken its id.

**Test.** `a_job_or_a_fork_may_take_the_id_of_a_restore_that_has_just_failed`.

**Cost.** Such a submission waits for two passes of the repairer, for any other import to end, and for every host to be present or forgotten.
