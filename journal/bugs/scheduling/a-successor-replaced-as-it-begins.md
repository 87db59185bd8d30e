# A successor was replaced just as it began, and the job restarted

**How it showed.** `a_notice_that_comes_during_a_hand_over_wastes_nothing` failed at one stage, once the new hand-over of files had shifted the simulator's timing. No step was lost or computed again.

**Cause.** A second notice replaced the successor after rank 0 had announced the last step, and before that report had reached the leader. The hosts had given their state to the first successor.

**Fix.** Once rank 0 has been told to end, a job with steps below 3 s keeps its successor unless a notice is about to run out. Longer steps cannot wait for a second hand-over, so they keep the window of one round trip in each step, which costs a restart.

**Test.** The same test, unchanged.

**Cost.** Such a second change takes effect a step or two later.
