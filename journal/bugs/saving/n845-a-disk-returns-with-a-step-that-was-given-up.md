# N845: a disk that returned with a part of a lost step stalled a healthy job

**How it showed.** An independent tester of the operator's tools lost the store while the two disks with a job's manifests were not mounted. `resume` gave that step up, and the job trained and was paused at step 5. One of those disks then returned.
The job said `data was lost` for good, and `resume` was refused, although step 5 was whole.

**Cause.** Any file proves that the step before it was saved, and a job whose record is short of a proven step is blocked. That held also for files from before the generation that had saved the record's step.

**Fix.** If the record is current, and only such earlier files prove a later step that cannot be adopted, they no longer count. They stay while the job is at rest, so the step is adopted if the rest of it returns.
They also do not keep a rebuilt record from moving to a step that a later generation has committed.

**Test.** `a_disk_that_returns_with_the_manifest_of_a_step_that_was_given_up_does_not_stall_the_job`.

**Cost.** A job that is running removes those parts and computes their steps again, where it used to wait for the other disks. No format has changed.
