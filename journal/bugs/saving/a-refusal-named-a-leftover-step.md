# A refused resume named a leftover step, and not the kept one

**How it showed.** `a_resume_does_not_give_up_a_kept_step_along_with_the_parts_of_a_lost_one` failed once at a load of 120, and its message was lost. About 900 crowded runs then passed.

**How it was found.** We listed what the test assumes, and paused processes at each such point of a copy of its scene, for 3 to 25 s. Crowding makes short pauses, and the fault needs one that outlasts the heartbeat's timeout.

| Pause | Runs | Failed |
|---|---|---|
| Of hosts or the server, as the pool starts without its store | 3 | 0 |
| The same, between the answer 410 and the `resume` | 5 | 0 |
| Of the server, or a short one of a host, in training | 2 | 0 |
| Of one host or both for 12 s, at steps 8 to 10 | 4 | 3 |

**Cause.** A host removes only the files that it has written in its own generation. After a restart the manifests of the last steps wait for a sweep, and the test stopped the pool before that.
The `resume` was rightly refused, and no file was removed. But the message named only the newest manifest, a leftover of step 8 or 9, and so hid that a kept step was at stake.
We cannot prove that the lost message was this one. It is the only failure that we could force. Our first guess was a 410 from before the job's record is rebuilt, which never came.

**Fix.** The refusal names up to four steps, with the kept ones first.

**Test.** That test is as it was, and then adds four leftover manifests and asks again.
