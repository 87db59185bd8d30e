# A11: a whole job was reported as lost for a moment after the store had gone back

**How it showed.** The queue said that no host had the records up to step 80, while the job was at step 84. The reason was gone a second later.

**Cause.** The repairer took the record before its inventory, moved it forward in the same pass, and then counted the files of the old step, which
later steps had replaced.

**Fix.** Adopting a step drops the last count, and no count of an earlier step is published after it.

**Tests.** `a_job_is_not_called_lost_while_its_record_catches_up`, in `crates/chaos/tests/forgotten/`.

**Cost.** None.
