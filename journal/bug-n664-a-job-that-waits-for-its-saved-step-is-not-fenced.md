# N664: a job that waits for its saved step can still be lost to a step that was passed over

**How it showed.** An independent tester of the fixes found it on real processes, in two runs of two. It is the history of [N660](bug-n660-a-step-that-was-passed-over.md), but two more hosts, which shared a shard of the saved step, were rebooting.
The job was shown at that step, and the dead host with the next step's manifest was forgotten. The store went back to just after the next step's commit, and the two hosts returned whole.
The job stalled with `data was lost`, and the step that had been shown could not be exported.

**Cause.** `fence_if_idle` skips a job whose saved step cannot be loaded, on purpose, since the later step may be all that it has. But the job is still shown, and the exception outlasts the forgetting of the last host
that could have the later manifest.

**Open.** No fix was tried, for lack of time. The tester's idea is to fence the job once no known host can have a later manifest.

**Test.** `a_job_that_waits_for_its_saved_step_is_not_lost_to_a_step_that_was_passed_over`, in `chaos/tests/forgotten/known_issues.rs`, is expected to fail.
