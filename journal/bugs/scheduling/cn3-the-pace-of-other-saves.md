# CN3. After `save.every` was raised, a sound job was stalled, and a pause discarded its steps

**Found by** an independent tester of the clients, a model.

**How it showed.** `save.every` went from 1 to 1,000. The time left was about 900 times too short, the job was `stalled` after a minute, and a pause in step 521 left it at step 102.

**Cause.** The usual time is that from one save to the next, and it outlived the job file that it was measured under. A pause did not wait for any job that was stalled.

**Fix.** A record with another interval or another `[parallelism]` drops the pace. A new leader inherits a pace only with the interval that it was timed for. A pause now waits for a job whose hosts are all slow alike, since they still finish steps.
Scaling the pace was the other option. It is wrong by the cost of a save, which is most of a small job's step.

**Tests.** `the_pace_of_saves_is_forgotten_when_they_get_more_steps` and `a_pause_waits_for_the_steps_of_a_job_that_is_late_but_advances`.

**Cost.** After such a change a job is judged like a new one, until it has saved twice.
