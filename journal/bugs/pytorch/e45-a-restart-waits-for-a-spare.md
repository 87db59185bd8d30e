# E45. After a fault, a PyTorch job waited for a spare host to build its model (narrowed)

**Found by** the project's audits.

**How it showed.** On an overloaded machine, a job saved no step for 101 s. It started nine times, nearly always with a host that had to build the model, and a new fault or a pause ended each start but the last.

**Cause.** A restart took a spare host at once, so the hosts that had the model waited for it. A build did already outlive its generation.

**Fix.** After a fault, a job with its own code restarts on the hosts that it still has, if those are enough. The spare builds the model meanwhile, and joins by a hand-over. Keeping a built model on every spare was rejected, since a host has memory for one job, and cannot know which will need it.

**What is left.** A job still waits if it needs the new host, or if a worker of one of its own was killed.

**Test.** `test_after_a_loss_the_hosts_that_have_the_model_train_while_a_spare_builds_it`. `test_a_job_whose_model_is_slow_to_build_saves_a_step_within_30_s_of_a_restart` is expected to fail. The audit's workloads were not run again.

**Cost.** Such a job trains on fewer hosts until the spare is ready, and has one more hand-over.
