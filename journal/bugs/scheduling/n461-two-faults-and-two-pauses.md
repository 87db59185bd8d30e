# N461: a PyTorch job saved nothing for 30.8 s after two faults at once

**How it showed.** The audit's `seventh` broke `recovers` on `8b0fd56`, on a machine with a load of about 100. One host of the job `lossy` was destroyed while the reads of another hung, and its owner paused it twice.
It saved nothing for 38.9 s, or 30.8 s without the pauses, against a limit of 30 s. No answer was wrong and nothing was lost. The run was not repeated.

| Seconds | What happened |
|---|---|
| 4.0 | The destroyed host was lost. |
| 7.5 to 11.6 | The job was paused. |
| 12.1 and 21.4 | A generation ended, since the other host did not say what its disk held. Only the second time was it set aside. |
| 23.5 | The job started without it, and every expert had processed tokens at 28.4. |
| 28.8 to 32.8 | The job was paused again, before it had saved a step. |
| 33.1 | It started again, and saved a step at 38.9. |

**Cause.** A host that did not list its files was set aside only if the job still had it when the listing was given up, which a paused job does not. Even then it came back after 5 s, untested, and stopped the job again.

**Fix.** A host that has not answered a job's listing in the full 8 s is in backoff until it does, whatever has become of the job meanwhile. A probe asks it, so no job has to (`jobs/hung_disks.rs`).
A host that another job has is left to that job.

**Tests.** `a_job_that_was_paused_during_two_faults_does_not_wait_again_for_a_hung_disk` and `a_disk_that_stays_hung_stops_a_job_once_and_is_used_again_when_it_answers` in `chaos/tests/liveness.rs` fail without the fix.
They show the repeated wait in the simulator. The audit's whole stall has not been reproduced.

**Cost.** The leader asks each such host for a listing every 9 s, or every second if it fails at once. Each start of a job still waits 2 s for it.
