# N585: `drain` let hosts go that had every copy of a job

**How it showed.** Two independent testers found it, those of the operator's tools and of the core. During one long pass of the repairer, two drained hosts were taken back, saved a job, and were drained again.
The command said at once that they might be stopped. Once they were, the job was lost. No fault was needed.

**Cause.** A pass finds the hosts that are not needed from the inventory at its start. At its end it marked those of them that were draining then, whatever had happened in between.

**Fix.** It marks only hosts that have been draining throughout. The leader checks that after every event, so it does not matter how a drain was undone.

**Test.** `a_repair_pass_does_not_call_a_host_drained_that_was_back_in_the_pool_for_a_part_of_it`.

**Cost.** Such a drain takes one more pass.
