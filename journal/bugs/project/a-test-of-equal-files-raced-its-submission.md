# A test of equal files raced its own submission

**Found by** a full run of the tests.

**How it showed.** `a_file_that_a_drop_log_has_twice_stays_when_one_of_the_two_is_merged` found step 3 saved by its submission, where it needs step 2.

**Cause.** A submission first saves the finished steps. Whether step 3 ended before step 2 was committed depended on the simulator's draws, which any change in a message's size moves.

**Fix.** The test holds the trainers from when step 2 is being written until the submission is answered. It asks the leader for step 3's record. The client no longer reads the whole drop log at random: one such read had not ended after nine minutes, so the test can only have passed where none was drawn. No reviewer has seen these last two changes. Its seed, its job and its assertions are as before.

In the same run, `each_planned_change_first_saves_the_steps_that_save_every_has_skipped` failed at `a17c4223`: the saved step was a multiple of 100. The test was wrong. A job can be preempted after five times as long as its first save took, which here is at about step 500.
Replayed at that commit, step 500 was committed at 137.38 s and the other job began at 137.43 s, so no finished step was discarded. The test now preempts a job that has settled.
Its old scene is `a_preemption_that_waits_for_a_job_to_settle_discards_no_finished_step`, which compares the saved step with the newest that was begun.
