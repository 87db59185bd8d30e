# CI5. A job whose own code looped on one host at a time never failed

**Found by** `test_hostile_code_reaches_nothing_and_fails_alone`, on a crowded machine.

**How it showed.** The job was restarted 30 times in 15 minutes, saved about three steps each time, and never got the verdict of `torch.timeout_seconds`.

**Cause.** A host that keeps the others waiting is cut off after 20 s. That time doubled only until a step was saved. The test's model counts its passes, and had so far looped on both hosts at once. That passes now have their own global variables probably let the two counts drift apart.

**Fix.** For a job's own code, that time doubles until an hour has passed without such an ending.

**Test.** That test, and `own_code_that_loops_after_each_start_gets_ever_longer_although_steps_are_saved`.

**Cost.** A second host that computes without end within the hour is found after 40 s, and a third after 80 s. Blocked and dead hosts are found as soon as before.
