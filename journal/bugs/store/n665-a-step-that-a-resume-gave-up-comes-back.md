# N665: a step that `resume` gave up came back with an old store

**How it showed.** An independent tester of the fixes found it on real processes, in three runs of three. The store and two disks were lost at step 200. The job was restored from the archive at step 10, resumed, and paused at step 40.
The store was then restored from a backup made before the loss. The job was shown at step 200 with `data was lost`. Step 40's files stayed on the disks, but no command that the tester tried reached them.

The author then found the same in the simulator with no `resume`, for a job that had lost its steps without a trace and had begun again by itself.

**Cause.** A record could be taken back only by one step that nobody had seen. The register's step 40 of generation 3 was not above the record's step 200 of generation 1, so the old record stood.

**Fix.** A record also goes back if the register lists the job at an earlier step under a later generation, and no present host has the manifest of the record's step. Either the later generation has saved a step,
or no file proves one beyond the listed step. The job is then where the store that was replaced had it. If the lost step's files return, the record moves forward to them as usual.

**Tests.** `a_lost_step_that_a_resume_gave_up_does_not_come_back_with_an_old_store` and `a_step_that_was_lost_without_a_trace_does_not_come_back_with_an_old_store`, in `chaos/tests/forgotten/steps.rs`. Each fails without the fix.
The simulator's check of swaps [had to allow this move](../../decisions/project/tests-replaced.md#a-step-that-was-lost-before-the-store-went-back).

**Cost.** None. No format has changed.
