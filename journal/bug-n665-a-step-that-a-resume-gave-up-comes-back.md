# N665: a step that `resume` gave up comes back with an old store

**How it showed.** An independent tester of the fixes found it on real processes, in three runs of three. The store and two disks were lost at step 200. The job was restored from the archive at step 10, resumed, and paused at step 40.
The store was then restored from a backup made before the loss. The job was shown at step 200 with `data was lost`. Step 40's files stayed on the disks, but no command that the tester tried reached them.

**Cause.** By reading: `floor_above` compares steps before generations, so the register's step 40 of generation 3 is not above the record's step 200 of generation 1, and `may_go_back_to` does not take the record back.
No revision says that step 200 was given up.

**Open.** No fix was tried, for lack of time. The tester proposed none, but the cause suggests that a revision should record the step that was given up.

**Test.** `a_lost_step_that_a_resume_gave_up_does_not_come_back_with_an_old_store`, in `chaos/tests/forgotten/known_issues.rs`, is expected to fail.
Its job goes on from its start, and not from the archive.
