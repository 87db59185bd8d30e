# N664: a job that waits for its saved step could still be lost to a step that was passed over

**How it showed.** An independent tester of the fixes found it on real processes, in two runs of two. It is the history of [N660](n660-a-step-that-was-passed-over.md), but two more hosts, which shared a shard of the saved step, were rebooting.
The job was shown at that step, and the dead host with the next step's manifest was forgotten. The store went back to just after the next step's commit, and the two hosts returned whole.
The job stalled with `data was lost`, and the step that had been shown could not be exported.

**Cause.** `fence_if_idle` skipped a job whose saved step could not be loaded, on purpose, since the later step may be all that it has. A fence both takes such a step back from an old store and bars its adoption, and only the second would do harm there.

**Fix.** Every job is fenced. If its saved step cannot be loaded, its record also notes the generations that fences alone have passed over. Nothing runs in those, so the next step can still be adopted once the record is current.
Any later generation or order makes that note void.

**Tests.** In `chaos/tests/forgotten/steps.rs`, `a_job_that_waits_for_its_saved_step_is_not_lost_to_a_step_that_was_passed_over` fails without the fix,
and `a_job_whose_saved_step_is_lost_adopts_the_next_one_in_spite_of_a_fence` fails with a plain fence.

**Cost.** A record has one more field, `idle_generations`, while its job is stalled. Such a job costs each new leader a swap, and its next generation has a number that is higher by one.
The note is in the store alone. If the store is lost after the fence, and the saved step is lost too, the unseen next step is no longer adopted.
