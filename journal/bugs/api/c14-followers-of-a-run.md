# C14: a follower that was behind when a `run` ended never got the rest

**How it showed.** `steps --follow` printed under 100 of 800 steps, and then waited for an hour. The trackers read through that command.

**The cause.** `run` stops its cluster 5 s after its job ends, or at once if it is interrupted, and the follower kept asking the dead address.

**The fix.** `steps`, `logs` and `tensorboard` notice that the `run` has ended, reach the folder anew as any command reaches a stopped one, and go on from where they were to the last saved step.

**Test.** `a_follower_gets_every_saved_step_and_ends_after_its_run_has`.

**The cost.** The follower of an interrupted `run` ends, and no longer waits for that `run` to be typed again.

**`fork` and `submit`.** When they followed their job in the folder of a `run`, they still went on asking its dead address after that `run` had ended. They now read the rest from the stopped folder, and fail with the reason
if the job is unfinished. The test is `a_command_that_waits_for_a_job_in_the_folder_of_a_run_ends_after_that_run_has`.
