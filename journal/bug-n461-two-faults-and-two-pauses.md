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

**Cause.** The log shows a second wait of 9 s for the same hung disk, and a start of 5 s that the second pause undid. Why the first timeout did not set the host aside has not been looked into.

**What was tried.** No fix has been tried yet.

**Test.** `a_job_that_was_paused_during_two_faults_does_not_wait_again_for_a_hung_disk` is expected to fail. It shows the repeated wait in the simulator, and not the whole stall.
