# N523: a save that came early set a job's pace, and a healthy host was left out

**How it showed.** The simulator found it. Seed 1302832 with `--gradient-log --equal-contents` saves every fourth step and keeps every fifth. Its usual time was taken from steps 4 and 5. Step 20, which is four steps after 16, was then
overdue. A healthy host was left out for it, and the job saved too few steps in 30 s.

**Cause.** The pace was the time from one commit to the next, however many steps lay between them.

**Fix.** That time is scaled to the job's mean number of steps in a save.

**Test.** `a_save_that_comes_early_does_not_set_the_pace_of_a_job` in `chaos/tests/liveness.rs` fails without the fix, and the seed passes.

**Cost.** A save of few steps is scaled with its fixed costs, so a job that has made no other finds a slow host somewhat later.
