# N587, N588: the archive took different jobs for one

**How it showed.** An independent tester of the operator's tools found both. Two pools shared an archive. Each trained `base` with another learning rate, and forked it as `final` with the same job file.
The second pool replaced the first one's `final` in the archive, which was then lost for good, and `restore` gave the wrong weights (N587).
`restore` also reported success, and restored nothing, if its id belonged to a job with the same job file that lacked the archive's kept steps (N588).

**Cause.** The archive knew a job by its owner, its fingerprint and its arithmetic. A fork's fingerprint has its parent's id, and nothing of what that parent computed. Nor does it say which PyTorch ran a user's model.

**Fix.** A job that was submitted at another time is the archived one only if it has the archived step's digest at that step. A damaged index is judged in the same way, and a fork's claim has the digest of its first step.
`restore` counts a job as restored only if that also keeps every step that the archive keeps.

**Tests.** `a_fork_of_another_parent_does_not_replace_one_with_the_same_id_and_job_file` and `a_restore_is_not_taken_for_done_by_a_job_that_lacks_the_archives_kept_steps`.

**Cost.** One record is read when a pool meets another pool's copy of its job. If that record is lost, a fork or a user's own model is not archived over that copy.
